# Bug 336: a life that ended after a repeated claim gives its size to the next

**Showed.** `audit run clocks --seed 32312 --rate 30 --local-ids` broke `true bills`. A host woke a sandbox, repeated its claim and reaped it, and another claimed the name, all within a second. An adopt of the new sandbox then had the old one's size.

**Found by** the audit, with a fresh seed.

**Cause.** Commit `373cd06`, which lets a stay depose the one that is heard last. As in [bug 335](bug-335-a-wake-after-a-repeated-claim.md), the wake's stay has no stop, so it seems to leave a sandbox for the adopt.

**Fix.** The same as there: the stay that the claims led to must leave a sandbox.

**Test.** `TestP9ALifeThatEndedAfterARepeatedClaimGivesTheNextNoSize` fails without it.
