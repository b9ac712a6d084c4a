# Bug 269: a stop that a tracker heard of late was billed up to the renews that overtook it

**Showed.** With no `Alive`, an end was recorded 10 s late, and 2.5 s were billed as 10.5. So it was with a truthful `Alive`, if the changes waited in the daemon's own queue through an outage.

**Found by** a tester.

**Cause.** By the billing rules, two renews after a stop begin a new stay. The tracker never took such renews back.

**Fix.** Before it saves such a stop, it says each of them again with a lease of 0, which covers nothing. A late take then repairs those that follow it, as for a size. The journal's list ignores such a renew, so a tracker that is killed meanwhile leaves the next what it needs.

**Cost.** One more event for each overtaking renew, if there are two or more. The stop must be within `--max-late`. With no `Lookup`, the first fix took back the renews of a later run; [bug 318](bug-318-no-lookup-billed-the-pause.md) has the present one.

**Tried.** Leaving the last renew alone had it charged up to a later adopt. Saying the stop again at each would cut short a run that a later tracker woke before them. A new billing rule would change bills that are closed.

**Test.** `TestATrackerTakesBackTheRenewsThatOvertookAStop`.

## An earlier tracker's renews

**Showed.** A tracker knew them only from the last that was listed, and took the rest to be at its interval. So it missed any from before a change of lease, a no from `Alive` or a correction of the clock, and all of a sandbox that a full list had dropped.

**Fix.** The segments have those times, so a lookup reads them, and gives them as `later`. A tracker asks for each change from before it began. The journal also gives them for a saved change whose repairs may be unfinished.

**Ruled out.** Keeping the times in the journal's table would miss a dropped sandbox, and need correcting with each clock.

**Cost.** Such a lookup reads the newest segments back to the change, up to 24 of them, and appends wait. It reads none if the list shows nothing later.

**With no lookup.** A Go `Recorder` that only passes on `Append` and `Running` now gets one through the list, as [bug 338](bug-338-a-late-change-by-an-earlier-clock.md) tells. `TestWithNoLookupALateStopTakesBackRenewsFromBeforeAChangeOfLease` shows that.

**Still open** if those segments do not reach the change, as under a short `--keep`, if one lookup finds over 200,000 such events, or if the tracker has only a list. It then goes by the interval. `TestWithOnlyAListALateStopTakesBackRenewsFromBeforeAChangeOfLease` shows it.

**Tests.** `TestALateStopTakesBackRenewsFromBeforeAChangeOfLease`, `TestALateStopTakesBackRenewsFromBeforeANoFromAlive`, `TestALateStopTakesBackRenewsFromBeforeACorrectionOfTheClock`, `TestALateStopTakesBackTheRenewsOfASandboxThatTheListHasDropped` and `TestALateResizeIsRepairedAfterAChangeOfLeaseThoughATrackerIsKilled`.

**Ended in 0.4** by [the tracker that only states facts](../315-a-tracker-that-only-states-facts.md). The late stop's `heard` overrules the renews, whatever their lease, and nothing is looked up. Its test is now a plain assertion.
