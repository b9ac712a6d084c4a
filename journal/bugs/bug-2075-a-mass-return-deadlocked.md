# Bug 2075: a mass return deadlocked in a small store

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** 150 hosts returned with 66 s of large events to a store with `--retain 2s --max-bytes 200MiB`. Landing stopped at about a tenth of the 435,600 events, and `status` called running hosts absent.

**Causes.** The leader splits such blocks by time, and holds back the later parts. Those filled its queue. It then took only the first part of an awaited block, and dropped that too when it refused the second. Also, a host that heard of a landed part took it for another journal's event. It connected again and sent the whole block again, once for each part.

**Fix.** A block's parts are queued together. Sessions that only wait are ended to make way for an awaited host, and while the queue is half full they get no credit, so they stay connected. A host waits for the end of a block that is landing in parts.

**What failed.** With only the leader's half, the return still stood on three cores, since sending blocks again took all of them.

**Cost.** A host that made way sends one block again. A clone that landed events inside a host's batch is noticed when the store refuses that batch, which can be one round trip later.

**Tests.** `TestBug2075BatchesThatWaitNeverKeepOutThoseThatTheyWaitFor` and `TestBug2075AHostStaysConnectedWhileItsBlockLandsInParts`.
