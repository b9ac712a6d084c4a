# Bug 641: a take that the old daemon saved during a takeover began no run

**Showed.** The old daemon saved a take after the new one had read its history. The new tracker assumed an end, and passed over the take as a duplicate when it was given it. The sandbox was not renewed, and its resizes were refused.

**Fix.** Such a take begins a run if the sandbox was listed, and the take is under a lease older than the tracker. An older take is still taken for one that is given again.

**Test.** `TestBug641ATakeThatTheEarlierDaemonSavedDuringATakeoverBeginsItsRun`.
