# Bug 2430: a replica that started on a nearly full disk kept a tiny reserve

**Found by** a model that read the code of release 0.4.0.

**Showed.** After other files were deleted or the disk was grown, the reserve stayed a quarter of the room at the start. A store that filled later could so lack the room to seal its oldest window.

**Cause.** The reserve was measured once.

**Fix.** The replica measures again each second, and raises the reserve once its room has doubled.

**Cost.** One query of the file system each second.

**Test.** `TestBug2430TheReserveGrowsOnceTheDiskHasRoom`.
