# Bug 1065: a window that closed again with other rows gave no 410

**Showed.** A database lost a window that a follower had read, and closed it again with other rows, as under `tally --history`. The follower went on with the old amounts.

**Fix.** The cursor carries [a fingerprint of the rows](../525-the-fingerprint-of-the-bills.md).

**Test.** `TestAFollowerIsToldOfAWindowThatIsClosedAgainWithOtherRows`.
