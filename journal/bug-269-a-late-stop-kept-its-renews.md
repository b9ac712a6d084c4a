# Bug 269: a stop that a tracker heard of late was billed up to the renews that overtook it

**Showed.** With no `Alive`, an end was recorded 10 s late, and 2.5 s were billed as 10.5. So it was with a truthful `Alive`, if the changes waited in the daemon's own queue through an outage.

**Found by** a tester.

**Cause.** By the billing rules, two renews after a stop begin a new stay. The tracker never took such renews back.

**Fix.** Before it saves such a stop, it says each of them again with a lease of 0, which covers nothing. A late take then repairs those that follow it, as for a size. The journal's list ignores such a renew, so a tracker that is killed meanwhile leaves the next what it needs.

**Cost.** One more event for each overtaking renew, if there are two or more. The stop must be within `--max-late`. With no `Lookup`, the first fix took back the renews of a later run; [bug 318](bug-318-no-lookup-billed-the-pause.md) has the present one.

**Tried.** Leaving the last renew alone had it charged up to a later adopt. Saying the stop again at each would cut short a run that a later tracker woke before them. A new billing rule would change bills that are closed.

**Test.** `TestATrackerTakesBackTheRenewsThatOvertookAStop`.

**Still open.** A tracker knows an earlier one's renews only from the last that is listed, and takes the rest to be at its interval. So it misses any from before a change of lease or a no from `Alive`, and all of a sandbox that a full list has dropped. Renews that the journal corrected for a wrong clock are out of step by microseconds, and are missed too; a fuzzer with real processes showed that. A fix needs the times of each sandbox's renews, and recording those in the journal's table has not been tried. `TestALateStopTakesBackRenewsFromBeforeAChangeOfLease`, `TestALateStopTakesBackRenewsFromBeforeANoFromAlive`, `TestALateStopTakesBackRenewsFromBeforeACorrectionOfTheClock` and `TestALateStopTakesBackTheRenewsOfASandboxThatTheListHasDropped` show it.
