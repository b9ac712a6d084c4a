# Bug 309: a tracker took its own repairs for a correction of the clock

**Showed.** A pause, a resume and a resize were recorded 13 s late, and 25.1 vCPU-s were billed as 115.0.

**Found by** a tester.

**Cause.** Repairs did not advance the run's last event. So the journal's list seemed to have moved the next late change, and the tracker forgot which renews it had to repair or take back.

**Fix.** A repair advances the run, and a late take always repairs the renews that overtook it. A sandbox's renews so stay in one series, which a later tracker can work out from the last.

The new seeded test showed one more fault. A late change that a failed append had saved was taken for an old one if it was before the listed renew, and had no effect. It is now compared with the sandbox's last change. Two others were fixed on reading: renews of a failed append are saved before a stop takes them back, and a change among an earlier tracker's renews has a lease that reaches the next.

**Cost.** One more event if a single renew overtook a take of the same size.

**Test.** `TestATrackerBillsChangesThatItHearsOfLate`, of whose 200 seeds 111 failed before the fixes of this bug and bug 310.
