# Bug 141: a spell was shifted past its true time

**How it showed.** A host was back within 1.5 s of a crash, with a wrong clock. All that it stamped until it knew the time was billed up to 1.5 s late, so a sandbox that outlived that was billed as much too little. Found by the promise check, and again, as bug 152, by the author of the fix of bug 111, in fresh seeds of the simulation.

**Cause.** A spell that truly began below the floor was shifted to begin at it, to keep the durations within it.

**Fix.** A spell of the present boot is shifted by its error alone. What then lies below the floor is moved up, and billed at its true time. Those events get the label `plimsoll.first_time`.

**Tests.** `TestP9StampsBelowTheFloorAreShiftedNoFurtherThanTheirTrueTimes`.
