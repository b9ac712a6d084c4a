# Bug 326: an adoption forced a waiting fence on a busy copy

**Showed.** A host was fenced with no `--force`, and its restored copy waited for a sandbox. Adopting the original sealed the copy, and the reap was refused.

**Found by** a tester, a model, in the fix of [bug 298](bug-298-an-adoption-sealed-the-copy.md).

**Cause.** An adopter's hello took the condition from an earlier fence, for every journal of the epoch.

**Fix.** An adoption leaves an earlier fence as it is, since an adopter seals its own journal in any case. The fence of a copy's adoption now spares other copies too.

**Cost.** None.

**Test.** `TestP6AnAdoptionForcesNoFenceOnABusyCopy` fails without the fix. The tester's script passes. Nothing else was tried.
