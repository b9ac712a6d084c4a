# 445: checking `--ack landed` and its checkers again

**Problem.** The mode came with several allowances in its checkers. An allowance that is wider than the promise hides bugs, and one did: see [bug 895](bugs/bug-895-four-unmarked-times-under-wrong-clocks.md).

## The allowances

| Allowance | Finding |
| --- | --- |
| An event may gain `guessed` when it lands again. | Sound. But losing the mark was checked only on a host with one epoch. It is now checked on every host whose journal was neither copied nor damaged. |
| A duplicate's place may differ across epochs. | It held for every event of a run with the mode, and now holds only if the first confirmation was a landed one. A landed confirmation also fails if it saves a confirmed event again. |
| A duplicate's time is excused once its record is gone. | It matches the documented limit, and needs a stamp that may have been shifted. "Gone" is judged by host, not by record. |
| An operator may end a disputed image's stall. | Sound: it needs a running agent, and P11 covers only silent hosts. |
| The audit accepts 504 and moved stamps. | A move must be forced by the watermark, which is exact. A 504 was accepted at any moment, and must now come after `--ack-timeout`. |
| The tracker's oracle dates an image's excuse by host. | Narrower than before, since every sandbox's name exists from the start of a run. |

One allowance remains wider than its limit: no confirmation's place is checked on a host whose disk was copied.

The planted bug "a hello is enough after a recovery" is caught at seed 220. "Woken leader believes the silence" was missed by 650 seeds, and `TestP11ALeaderThatMayBeDeafDropsNobody` catches it.

## Real processes

Seven Python daemons used their agents' trackers, with a lease of 9 s. These are single runs on a busy machine.

| Fault | Result |
| --- | --- |
| Replicas and agents stopped together for 21 s; for 8 s, with the agents woken 3 s later; eight times for 1.4 s | No host was dropped. |
| One host each destroyed, paused and cut off | Each was dropped after 5.0 s. No confirmed change was lost or landed twice. The two that returned were billed to the millisecond. The destroyed host was billed 16 s too much, which is within a lease for each of its two sandboxes. |
| `--retire-on-exit=force` | The agent retired in 3.0 s. |
| In `plimsoll sim` with 60 hosts: the leader's disk, and then every replica's, stalled for 21 s | No host was dropped. |

## Seeds that still fail

Both are of `TestP11` at 9e557e4d.

- **5201147** lands an event twice. The host's disk was wiped, retention of 1 s had deleted the first copy, and the wall clock had stepped back and just shown the retry's time. A new event from that clock would be the same request, so this is a limit. The checker excuses only its mirror image, a time in the future.
- **5201670** fails because a journal branches after `cell recover --billed`, which the checker does not expect. With that branch allowed, every other check passes.
