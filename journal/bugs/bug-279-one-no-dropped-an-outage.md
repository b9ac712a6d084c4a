# Bug 279: in an outage of the journal, one no from Alive dropped time that ran

**Showed.** The journal took nothing for 16 s, and a sandbox ended just before it was back. 17 s were billed as 5.

**Found by** a tester.

**Cause.** There were two. A no was dated when `Alive` was asked, though that may wait for a lock. And after a no and a yes, the tracker asked no more until the next renew was saved, and a change that came first ignored the yes.

**Fix.** A no is dated when it is heard. The tracker goes on asking, and takes the replies in order as the journal catches up, before any later change.

**Cost.** While the journal fails, a sandbox keeps up to three replies for each spell of no.

**Test.** `TestANoFromAliveInAnOutageCostsOnlyItsOwnTime`.
