# Bug 5034: a reboot was charged if no event followed it

**Area.** agent

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** With no tracker, a sandbox ran 2 s before a power cut, and was charged its whole lease.

**Cause.** Only the sandbox's next event told the biller of the reboot.

**Fix.** From level 4, the journal saves a `missing` note with `down` for each such sandbox, 5 s after its start. The note is taken out before any rule runs, and can only shorten what rule 5 gives its host's last event. [Entry 2320](../2320-a-note-that-only-shortens.md) has the design.

**Cost.** One event for each silent sandbox, and a second that marks it after five minutes. A JSON reader must state level 4 to get past one. An old stay's note makes the biller read that name's past.

**Left.** A cell below level 4, a copy of a journal, and `host adopt` save no note, so the lease is charged there.

**Undone.** Two earlier fixes were undone, since they misbilled daemons that follow the manual.

1. The journal saved the notes `sign` and `missing`, which need no new rule (`f1798705`). The black-box check showed that a sign counts as a renew, and so charged the old host for a sandbox that had moved away and stopped: 5.3 s for 4.0.
2. It saved an assumed reap with a new label five seconds after a start, which rule 9 left out if the host went on (`7e9be7ce`). The biller's short cuts at first skipped that part of the rule. A model then found three wrong amounts on real processes, which 0.6.0 gets right:

| Reported as | What happened | Charged | Ran |
| --- | --- | --- | --- |
| 5580 | The daemon's own assumed reap followed. The second reap cut the stay of a host that had adopted the sandbox. | 4.5 s | 27 s |
| 5581 | Renews that only carry meters did not overrule the reap, and then began no stay. | 2 s | 10 s |
| 5582 | The reap extended a stay that another host's take had ended. | 15.9 s | 4 s |

A forced reap or a zero lease would keep a later dated stop from counting.

**Tests.** `TestBug5034…` in the journal and in the biller's core, and the cases in `billingtest.TrackedCases`, which include the four histories above.
