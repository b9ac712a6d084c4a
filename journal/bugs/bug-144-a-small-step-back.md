# Bug 144: a small step back lost a whole run

**How it showed.** A connected host's clock stepped back by 1 s between a hibernate and the wake that followed 0.6 s later. 22 s were billed as 3. Found by a tester.

**Cause.** A step within `--max-skew` is believed, so the wake was placed before the hibernate, which ended it. That held for stamps, holds and callers' times alike.

**Fix.** The journal notes such a step, also across a restart. An event with a time that the clock can have shown twice, and that lies no more than the step before the take or stop that it would follow from, goes up to that event and is marked `clock_fault`. A hold from before the step keeps its time.

**Limits.** A caller's own time is moved only if it is under a second old, or the two events are in one append. Without that, about one seed in 150 with the biller moved a retry that really was earlier. A retry that quick, across a step, still looks the same, and is moved if the sandbox's life makes sense that way. A restart after the journal had seen the step forgot it, until the fix of bug 253. A host that has yet to learn the time does this only for steps of up to half of `--max-skew`: with larger ones, `TestP9SmallStepsOfAnUncheckedClockDoNotAddUp` showed errors adding up beyond the skew. A larger step between two clocks that both prove nearly right can still reorder there.

**Tests.** `TestP9ASmallStepBackPutsNoEventBeforeItsSandboxsPrevious`. `TestP9AHoldFromBeforeASmallStepBackKeepsItsTime`, `TestP9ALateEventKeepsItsTimeThroughASmallStepBack` and `TestP9ARetryKeepsItsTimeThroughASmallStepBack` guard the other side.

**Ruled out.** Keeping every stamp at the highest time so far bills nothing for any sandbox that lives within the step. Moving any event up to its sandbox's previous one put a retried adopt after its own reap, in two seeds of the simulation.
