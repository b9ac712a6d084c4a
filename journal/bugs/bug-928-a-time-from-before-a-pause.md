# Bug 928: a caller's time from before a pause had no mark

A host had not yet checked its clock, which was right. The machine was then paused for 9 s with both of its clocks. The journal later found the clock 9 s slow, and added 9 s to callers' times from before the pause, with no mark. Seeds 22200032 and 23200294 of `TestP7AndP9` found it.

Nothing tells such a pause from a clock that was slow all along, so the correction stays. But the uncorrected time is a second possible answer, so a bare time that was saved unchecked is now marked, unless its clock began at a time that had already passed. Stamps, holds and times with an uptime are still late with no mark, as the limits of the promises say.

`TestP9ATimeThatMayBeFromBeforeAPauseIsMarked` fails without the fix.
