# Bug 454: after a restart, a saved take got the time of a meter that had overtaken it

**Showed.** A poller's meter at 14.3 s was saved, and then a hibernate at 3.5 s and a wake at 8.5 s. The daemon restarted with its history in that order. An end at 10.5 s took back no renew, and 44.0 vCPU-s were billed as 110.4, in Go and Python.

**Found by** a tester's fuzzer.

**Cause.** The fix of [bug 418](bug-418-a-meter-overtakes-a-late-stop.md) keeps the time of the latest take or stop. For one of the history it took the latest time of any change so far, so the end seemed to be of an earlier run.

**Fix.** It takes the take's or stop's own time. That costs nothing.

**Test.** `TestAStopTakesBackItsRenewsThoughTheHistoryHasALaterMeterBeforeItsTake`.
