# Bug 2037: lost commits went unnoticed in a stall

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** PostgreSQL failed over and lost two windows while a host was away. They stayed unclosed, and `/v1/usage` answered 503.

**Cause.** With no window to commit, a leader looked at the head only when it stored provisional rows. Their preview needed history that was lost too, and failed first.

**Fix.** A leader checks each second that the database still has its last commit, whatever else it does.

**Cost.** One small query a second.

**Test.** `TestBug2037LostWindowsCloseAgainDuringAStall`.
