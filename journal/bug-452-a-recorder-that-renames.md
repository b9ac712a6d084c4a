# Bug 452: a Recorder that renames tenants, sandboxes or ids was billed wrongly

**Showed.** A `Recorder` written for release 0.2 put a prefix on each tenant, and took it off in its list. A late stop then took back the wrong renews. If it also changed ids, each restart took its whole history for new, and renewed sandboxes through their pauses. If it embedded its journal, backfills were saved under the names without the prefix.

**Found by** a model's reread of the third fix of [bug 338](bug-338-a-late-change-by-an-earlier-clock.md), and shown by running the tracker's simulations through such a wrapper. No release had it.

**Cause.** A lookup went straight to the journal, by the list or by an embedded method, and so did an embedded `Backfill`. Only `Append` renames. Nor did such a wrapper rename the list's `Overtaken`, which 0.2 did not have.

**Fix.** The tracker rehearses first. It gives the events to the wrapper's `Append`, with a context by which the journal notes them, saves nothing and answers that they are duplicates. If they arrive under other names or ids, those are looked up, and a backfill goes through `Append`. The names that a history's lookups have shown are put on `Overtaken`. A rehearsal's events carry a hold that is no token, so they are refused if a wrapper drops the context.

**Ruled out.** With no lookup for such a wrapper, most of those simulations bill wrongly.

**Cost.** A wrapper's `Append` is called once more for each lookup, and for each backfill if it has a `Backfill`. One that renames has each lookup made twice. A rehearsal shows nothing if the wrapper drops the context, or adds, drops, reorders or redates events: it must then have its own `Lookup` and `Backfill`. With grants, it must rename in `AppendUngranted` too.

**Tests.** `TestATrackerSavesTheSameThroughARecorderThatRenames`, `TestRepairsThatATrackerLeftAreFinishedThroughARecorderThatRenames` and `TestARehearsalSavesNothingThroughARecorderThatDropsItsContext`.
