# Bug 2007: a long stall undid resizes

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** After a stall of 65 s a client gave its history again, and a sandbox of 1 vCPU went back to 64.

**Cause.** The tracker keeps a sandbox's last 32 changes, or one if it is full. It took older ones in a history for the latest, although the journal answered that it had them.

**Fix.** A sandbox remembers that it has let changes go. A change of a history that the journal has, or finds too old, is then taken back if it precedes a saved one.

**Cost.** None.

**Tests.** `TestBug2007…` in `internal/agent/hosted`.

**Area.** trackers
