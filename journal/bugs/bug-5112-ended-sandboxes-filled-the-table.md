# Bug 5112: sandboxes that reboots had ended filled the table

**Area.** agent

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** After four reboots of 25,000 sandboxes with no lease, a host that ran nothing refused every claim.

**Cause.** A full table forgot only sandboxes whose leases had run out.

**Fix.** It also forgets untracked sandboxes that a reboot has ended. It keeps their names in memory until the notes of [bug 5034](bug-5034-a-reboot-with-no-event-was-charged.md) are saved.

**Cost.** None that was measured.

**Rejected, and what is left.** If the agent dies in the seconds between, a forgotten sandbox is charged its lease.

**Tests.** `TestBug5112…`.
