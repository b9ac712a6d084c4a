# Bug 5034: a reboot was charged if no event followed it

**Area.** agent

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** With no tracker, a sandbox ran 2 s before a power cut, and was charged its whole lease.

**Cause.** Only the sandbox's next event told the biller of the reboot.

**Fix.** Five seconds after a start, the journal saves a `sign` and a `missing` note at the end of each such sandbox, as a tracker would. Rule 12 then ends the charge there, and still counts the daemon's own late renew or stop. If the daemon is silent for five minutes, a second note is marked `guessed`, since the sandbox may have outlived a killed agent. The list's file says how far each sandbox has got.

**Cost.** Two or three notes for each such sandbox, which readers now meet on hosts with no tracker. No rule or format changes, and 0.6.0 ignores the list's new field.

**Rejected, and what is left.** A forced reap or a zero lease would keep a later dated stop from counting. A new kind of note would need level 4, and would leave a cell at level 3 with the bug. A copy whose original may have run on saves no notes. With no lease, a stop that comes after the notes and is dated over an hour after the agent's death no longer charges that time.

**Tests.** `TestBug5034…`, and the black-box check's lane `clock`.
