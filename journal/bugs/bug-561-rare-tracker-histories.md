# Bug 561: about one seeded history in 4,000 is misbilled by a few seconds (open)

**Shows.** Seeds 12210, 21913, 22821, 30416, 33503 and 40175 of `TestP9TheBillsOfTrackersAreWhatRan`. Each is off by 0.3 to 4 s, and nothing is listed as unresolved.

**Cause, where it was traced.** In 12210 and 30416 a sandbox dies at an unknown time while a new tracker waits for a failing journal to take its history. A tracker asks `Alive` only after that. The host is then suspended, and the tracker signs and renews the dead sandbox across the suspension. Seeds 21913 and 22821 also have a death with no time. They and the other two were not traced to a cause.

**What would mend the first.** Ask `Alive` while the history waits. Release 0.3 never called `Alive` before `Track` returned, and a daemon may rely on that.

**Test.** `TestTheRarestHistoriesAreBilledAsTheyRan` is an expected failure.
