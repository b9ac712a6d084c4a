# Bug 5901: a statement that a dead biller left unfinished fills the database

**Area.** biller

**Found by** a model that cut off and froze billers on real processes.

**Showed.** The leader's machine died during a `COPY`. The standby took over, and bills went on. But the database grew by 3 MB a second for a state of 10 MB, with nothing in the log.

**Cause.** The server waited for the rest of the statement, and kept its snapshot and its lock. So no bin could be emptied, and nothing vacuumed. No timeout of the server covers that wait, and a biller ended such a session only if it blocked a request.

**Fix.** Each biller looks every 30 s for billers' statements that wait for their client, and ends those that have not moved since the last look. That replaces the rule that acted after a timeout, which could also end a `COPY` that was only slow. A result that is not being read is the same fault, so each transaction now sets `tcp_user_timeout`.

**Cost.** One query each 30 s. It reads `pg_stat_progress_copy`, which needs PostgreSQL 14.

**Left.** A long transaction of another program, such as a backup or a paused `bills`, still keeps that room.

**Test.** `TestBug5901ACopyIsEndedOnceItStopsAndNotWhileItIsSlow`.
