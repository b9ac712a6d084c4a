# Bug 2072: a host with a slow disk was dropped for ever

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** Three hosts with `--ack landed` and syncs of 1 s were each dropped once. None came back, 23 epochs were dropped, and the watermark fell 50 s behind.

**Cause.** Beginning an epoch takes six syncs under the journal's lock. The shipper says nothing meanwhile, so the leader dropped each new epoch.

**Fix.** Whenever a welcome, a reading of the log or, with `--ack landed`, a wait for the lock lasts, a goroutine that needs no lock sends the leader hellos that only ask. The leader counts each as word from that journal. It does not drop the epoch, refuses to declare it lost, and shows its cause as `backlog`. Replicas of earlier releases answer such a hello and ignore it.

**Cost.** A connection each second, or five in each `--fence-after`, while the work lasts. A disk that hangs in such a step delays its host's drop by a minute, or by an hour during a reading.

**Tests.** `TestP11AHostAtWorkIsNeitherDroppedNorDeclaredLost`, `TestP11AHostIsHeardWhileItBeginsAnEpochOrReadsTheLog` and `TestP11ADisposableHostIsHeardWhileItsLockIsHeld`.
