# A renew says when its machine went down

An untracked event names no boot. So the biller charged the time between two events that a reboot parted: up to a lease, or the whole outage with no lease ([2232](bugs/bug-2232-a-renew-charges-the-time-a-machine-was-off.md), [3005](bugs/bug-3005-a-renew-after-a-reboot-charged-the-outage.md)). The journal's table knows when the reboot ended each sandbox.

**Choice.** The sandbox's first take, renew or stop after the boot has a field `down`, and the event before it covers no further. An event that is saved later and dated earlier gets the same `down`, and the biller honours only the first. The field needs level 3 and version 4 of a block. The running checksum leaves it out, as it does a boot's name, so a retry at another journal still matches.

| Rejected | Why |
| --- | --- |
| A label | Callers have been free to use any name, and an event with 256 labels has no room. |
| A wake before the renew | It [takes back a sandbox that has moved](bugs/bug-2384-an-assumed-wake-took-a-sandbox-back.md). |
| Refusing the renew | It broke 26 tests, since a late renew under a wrong clock looks the same. |
| Only on renews | A wake or a dated stop charged the outage just the same. |

**Where the journal marks the event instead, or too:**

- The cell is at level 2. Level 1 has no mark.
- The machine went down under an unchecked clock. No shift corrects a `down`.
- The journal is a copy whose original may have run past `down`. An image learns that only later, so the mark is added as the event ships.
- The journal is new or a copy, or has lost part of its table, and the renew is of a sandbox that it does not know. A host that has had one journal does not mark those, as they are late reports on sandboxes that it saw stop.
- The sandbox may have outlived the agent, or was restored with no take. That is nearly every `down` ([3640](bugs/bug-3640-time-with-a-killed-agent-was-free.md)).

**What is left.** A sandbox with no later event is charged to the end of its lease.
