# Bug 2302: a credit that was refunded and settled was given again

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A window closed between `deliver list` and the edit of `settled`. The id then matched nothing, and the rest of the credit was sent too.

**Cause.** The listed id stayed with the piece that was sent.

**Fix.** The held piece keeps the listed id. The identifiers in Stripe are as before. Settling logs the value that is dropped, so the manual says to settle first and refund that.

**What failed.** At first the finding did not move with the id, and stayed after the credit was sent. The seeded test found that.

**Cost.** None.

**Test.** `TestACreditKeepsItsIdWhileItIsSentInPieces`.
