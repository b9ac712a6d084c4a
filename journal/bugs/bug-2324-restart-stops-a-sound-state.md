# Bug 2324: a restart stopped with `state_lost` if two databases billed one customer

**Found by** a model that tried other fixes from outside.

**Showed.** Two deliveries had their own prefixes. One restarted with a window unsent, and stopped.

**Cause.** The probe of bug 2306 took any excess in Stripe for the work of a lost state.

**Fix.** A state whose newest sent event has the present `prefix` does not probe. Had it gone back, it would repeat an identifier.

**Cost.** A state that goes back with its witness is no longer noticed within a day if the lost events had other identifiers for another reason: its meters changed, or a new `prefix` was lost too. That is part of bug 2306. A second database's first start can still be asked for `other_database`, since it looks exactly like a lost state.

**Test.** `TestARestartGoesOnThoughAnotherDatabaseBillsTheSameCustomer`.
