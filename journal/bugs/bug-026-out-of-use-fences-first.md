# Bug 26: an out-of-use disk could not land in a cell that had forgotten it

**Showed.** After a recovery, `host adopt --out-of-use` failed for good with "the cell has no epoch 1": 100 events saved, none billed, no loss.

**Cause.** It fenced `host/epoch` over HTTP before any hello, to put the operator's word in the notice. Only a hello makes a recovered cell recall a host. The number alone can also belong to another journal, in another cell or after a recovery, which was then fenced.

**Fix.** The word travels in the hello (`Hello.fence_reason`), whose fence falls on the producer with the journal's id. The rescuer had the same step, and lost it too.

**Cost.** Without TLS the notice names the caller's address, and no longer the user.

**Test.** `TestP1ADiskThatIsOutOfUseLandsInARecoveredCellThatForgotItsHost`.

**Who found it.** The review of release 0.2.0, by a model.
