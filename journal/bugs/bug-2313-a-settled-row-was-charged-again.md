# Bug 2313: a settled row is charged again after a lost state

**Found by** a model that tried other fixes from outside.

**Showed.** A row of 5,000 was billed by hand and settled, and its tenant was then mapped. After a lost state, `recover` listed one difference of 5,030, where 30 was due, and `send_differences` sent it. A state that was backed up between those two steps, and then restored, also sent a difference that had been settled.

**Cause.** Recovery guessed that a settled row had been sent. It also knew a settled difference's amount only from a table in the state, which a backup lacks. A settled mismatch was sent again likewise.

**Fix.** Only what is due whether or not the settled usage was sent is a difference, and a difference's id has its amount: see [entry 634](../634-what-was-settled-before-a-loss.md).

**Cost.** A customer's meter with settled usage usually gets one `unproven` entry after a loss.

**Tests.** Those in `internal/deliver/stripe/settled_test.go`.

**Area.** delivery
