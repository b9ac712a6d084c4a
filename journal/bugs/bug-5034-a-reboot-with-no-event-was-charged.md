# Bug 5034: a reboot was charged if no event followed it

**Area.** agent

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** With no tracker, a sandbox ran 2 s before a power cut, and was charged its whole lease.

**Cause.** Only the sandbox's next event told the biller of the reboot.

**Fix.** From level 4, five seconds after a start, the journal saves an assumed reap with a new label at the end of each such sandbox. Rule 9 leaves that out if the host goes on with a renew or stop, so the daemon's own word still counts. The sandbox stays on the list. If the daemon is silent for five minutes, a second reap is marked `guessed`, since the sandbox may have outlived a killed agent.

**Cost.** One or two reaps for each such sandbox, which no daemon sent. A cell at level 3 still has the bug.

**Rejected, and what is left.** The notes `sign` and `missing` need no new rule, and passed the tests and the case. The black-box check then showed that a sign counts as a renew, and so charged the old host for a sandbox that had moved away and stopped: 5.3 s for 4.0. A forced reap or a zero lease would keep a later dated stop from counting. The biller's short cut for plain histories at first skipped that part of rule 9, which seed 116 of `GenerateExits` showed. A copy whose original may have run on saves no reap.

**Tests.** `TestBug5034…`, the generator `GenerateExits`, and the black-box check's lane `clock`.
