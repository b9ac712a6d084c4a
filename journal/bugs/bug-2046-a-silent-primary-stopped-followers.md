# Bug 2046: followers never got past a silent PostgreSQL server

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** The first server in `--db` died silently, and `deliver` and `bills --follow` got nothing from the second.

**Cause.** The driver waits out each silent address in turn, and a read gave up before it came to the next server.

**Fix.** Each server has a head start of 2 s, and the next is then tried beside it. That holds for every user of the database. The addresses of one name are still tried in turn.

**Cost.** A server that takes over 2 s to let a client in can lose to a later one.

**Test.** `TestBug2046ASilentServerDoesNotHideTheNext`.
