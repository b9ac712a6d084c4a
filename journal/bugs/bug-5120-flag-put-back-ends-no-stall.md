# Bug 5120: putting the flag back ends no stall

**Area.** biller

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** With a host away, a biller at the cutoff was restarted once without the flag, and then with it. No window closed until the host returned.

**Cause.** That of bug 5005: the stalled window kept the change to the watermark.

**Fix.** That of bug 5005.

**Cost.** It needs level 4.

**Test.** `TestBug5120AFlagThatIsPutBackEndsTheStall`.
