# Bug 5027: a new epoch refused the meters that had waited

**Area.** trackers

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** With `--ack landed`, an agent returned after more than `--max-late`, and refused its client's queued meter.

**Cause.** `waited_ms` counted only from the present epoch's start, since another journal may have had the host before.

**Fix.** It counts from the start of the journal's unbroken row of epochs, unless the journal has been a copy since.

**Cost.** None that was measured.

**Tests.** `TestBug5027…`.
