# Bug 2114: the black-box check looked for psql beside a link

**Found by** a model that ran the check on release 0.4.0.

**Showed.** Every scenario "did not finish" where `postgres` on `PATH` was a symbolic link.

**Cause.** The check took the link's folder for that of PostgreSQL's programs.

**Fix.** It follows the link. The fix costs nothing.

**Test.** `TestBug2114TheBlackBoxCheckFindsPostgresThroughALink`.
