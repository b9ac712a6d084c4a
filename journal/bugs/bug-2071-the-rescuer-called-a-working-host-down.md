# Bug 2071: the rescuer called a working host down

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** A reinstalled host restarted its agent just as its old epoch's wait ended. The program got `RESCUE_HOST_UP=false` after 1.2 s of absence, for which the example powers the machine off.

**Cause.** The wait was counted for the old epoch, which is away whether or not the host works. Whether the host was up came from the last survey alone.

**Fix.** Each host has a wait of its own, which begins again when it is seen in touch, or when any of its epochs has a higher bound or number. No attempt starts while a host is away for less than `--after`. Restarting the epoch's wait instead would never rescue the old disk of a host whose agent restarts often.

**Cost.** A reinstalled host that really dies is rescued up to `--after` later.

**Test.** `TestBug2071AReinstalledHostIsCalledDownOnlyAfterItsOwnWait`.
