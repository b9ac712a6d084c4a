# Bug 394: a late change from after the journal had stopped lost its run, or billed the outage

**Showed.** A journal stopped 12 s before its machine. The next tracker heard of changes from that time only after it had begun. A run of 20.6 s was billed as 8.1, and two meters had a lease billed through the outage.

**Found by** a tester's fuzzer, after the fix of [bug 377](bug-377-a-late-change-across-a-reboot.md).

**Causes.** That fix woke the run at its assumed reap only for a stop, and saved no renews. A new simulation then showed three more:

- Under an unchecked clock the outage has only a second of steady time, so such changes all got one time, and their voids one id.
- A lookup took a late change that was saved under that clock to be of this boot. It then said nothing of what had overtaken the next one.
- A late take in the history was ended and woken again, though an earlier tracker had taken the sandbox across the outage.

**Fix.** For any such change the run is woken and renewed up to it, by the earlier boot's clock (`host/outlived.go`, and its Python twin). A renew with no lease then follows the change. A reap there was rejected, as it would take the sandbox off the journal's list.

**Cost.** Two more events for each such change, and the missed renews. What a crash between the change and that renew leaves is [bug 404](bug-404-a-daemon-dies-after-a-late-change.md). A tracker with no lookup does this only for a sandbox that it has woken itself, or whose last listed event is a wake.

**Test.** `TestATrackerBillsLateChangesFromAfterItsJournalStopped`, whose seeds are also replayed in Python.
