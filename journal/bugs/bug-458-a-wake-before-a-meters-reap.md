# Bug 458: a late change wakes a run before the reap that a meter has dated

**Showed.** A cut-off image had a meter from 6.5 s in its history, and so ended the run there. It then recorded a resize from 4.8 s and the end from 9.9 s. 8.9 s were billed as 7.7.

**Found by** the author of the fix of [450](bug-450-a-meter-empties-the-tail.md), with a fuzzer. It was there before that fix.

**Cause.** For a change after its own reap, a tracker wakes the run at the last change that it was given. That is the resize, which is before the reap. So the reap still cuts the run, until a renew over a second later begins a stay.

**Not fixed.** The tracker would have to keep the time of that reap.

**Test.** `TestALateStopWakesARunAtAMeterThatOvertookALateResize` shows it.

**Ended in 0.4** by [the tracker that only states facts](../315-a-tracker-that-only-states-facts.md). A meter is a `usage` event, and the tracker makes no wakes. Its test is now a plain assertion.
