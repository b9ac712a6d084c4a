# Bug 2233: a full file forgot every change of dimensions

**Found by** a model that tested the fix of [bug 2228](bug-2228-replaced-dimensions-pushed-out-the-last.md) from outside.

**Showed.** With default settings, on a host that had seen 133,000 sandboxes, twenty were resized from `plan=paid` to `plan=free`. After a restart of the daemon, their meters of the paid time, seconds old, were all billed on `plan=free`.

**Cause.** A full `running.dimensions` dropped all replaced dimensions, however new, before any sandbox that had ended, however long ago.

**Fix.** It drops the oldest records of both kinds, and only until it is seven eighths full. Each kind has a share that the other cannot take: an eighth for replaced dimensions, and 66,666 names or three quarters of the bytes for last ones. Sleepers still go last.

**Cost.** Each name takes up to 8 more bytes of memory. The file is still bounded, so a change can be forgotten after about 50,000 other sandboxes have changed. It takes fewer under `--max-bytes`, and 16,666 if the file is full of sleepers.

**Tests.** `TestBug2233…` in `internal/agent/journal/running`.

**Area.** agent
