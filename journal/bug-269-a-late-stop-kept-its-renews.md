# Bug 269: a stop that a tracker heard of late was billed up to the renews that overtook it

**Showed.** With no `Alive`, an end was recorded 10 s late, and 2.5 s were billed as 10.5. So it was with a truthful `Alive`, if the changes waited in the daemon's own queue through an outage.

**Found by** a tester.

**Cause.** By the billing rules, two renews after a stop begin a new stay. The tracker never took such renews back.

**Fix.** Before it saves such a stop, it says each of them again with a lease of 0, which covers nothing. A late take then repairs those that follow it, as for a size. The journal's list ignores such a renew, so a tracker that is killed meanwhile leaves the next what it needs.

**Cost.** One more event for each overtaking renew, if there are two or more. A tracker knows those of an earlier one only from the last that is listed, and takes the rest to be at its interval. So it misses any from before a change of lease, and those of a sandbox that a full list has dropped. The stop must be within `--max-late`, and one in a history needs a `Recorder` with `Lookup`: with none, the first fix took back the renews of a later run.

**Tried.** Leaving the last renew alone had it charged up to a later adopt. Saying the stop again at each would cut short a run that a later tracker woke before them. A new billing rule would change bills that are closed.

**Test.** `TestATrackerTakesBackTheRenewsThatOvertookAStop`.
