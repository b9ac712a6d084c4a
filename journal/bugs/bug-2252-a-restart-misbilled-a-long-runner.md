# Bug 2252: after a restart, a late change of a long runner was billed wrongly

**Found by** a model that tested this work from outside.

**Shows.** A sandbox had renewed for longer than `--retain`. After a restart, a resize came a few renews late, and 55 s were billed as 52. A second one was wrong with no entry.

**Cause.** A run of renews is one step. When it was read from the cell again, only the whole step would do. It was then marked as vague, and a vague step was never listed again.

**Fix.** The renews that the cell still has are peeled off the step's end, as those from a trail are. Any event that is placed within a vague step is listed as `not_retained`.

**Cost.** None.

**Test.** The two tests `TestBug2252…`.

**Area.** biller
