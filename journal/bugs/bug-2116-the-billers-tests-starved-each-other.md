# Bug 2116: the biller's tests starved each other under the race detector

**Found by** CI.

**Showed.** Six tests passed the 15 s that `billUntilSaved` allows, in one of two runs. All pass without the detector.

**Cause.** Probably contention, which is not proven. 32 tests ran at once on the SQLite driver's one lock, beside 13 other packages. Each close now also writes a checkpoint.

**Fix.** Under the detector, CI runs two packages of eight tests at a time, and no longer 14 of 32. Those packages need about 4,300 CPU-seconds, of which `host` takes 1,700 and the biller 970.

**Later.** `billUntilSaved` now waits for the save itself, and judges the 15 s only without the detector.

**Area.** checks
