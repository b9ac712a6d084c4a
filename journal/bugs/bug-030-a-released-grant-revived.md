# Bug 30: a flipped bit brought back a released grant

**Showed.** A bit was flipped in the last record of `grants`, which was a release. The host then confirmed a claim under a grant that the cell no longer had.

**Found by** the review of release 0.2.0.

**Cause.** A damaged last record passed for a torn one, and was dropped.

**Fix.** A release or a change replaces the whole file, so losing its last records brings nothing back. A tail counts as torn only if it has the shape of a tear.

**Cost.** A release takes a rename and a sync of the directory.

**Tests.** `journal/grantfile_test.go`.

**Area.** agent
