# Bug 315: under a default of repeatable read, a biller lost the race to create the tables

**Showed.** Of billers that started together on a new PostgreSQL database, all but one exited with `relation "biller" already exists`. Found by a tester.

**Cause.** Writes took the server's default isolation. A transaction that waited for the schema's lock kept the snapshot from before the wait, and so did not see its rival's tables. The upgrade and the other writes that wait for a lock assume the same.

**Fix and cost.** Every write asks for read committed, which is PostgreSQL's own default. It costs nothing.

**Test.** `TestBillersThatStartTogetherShareTheTablesAtAnyDefaultIsolation`.
