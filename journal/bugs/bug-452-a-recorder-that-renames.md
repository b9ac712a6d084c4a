# Bug 452: a Recorder that renames tenants, sandboxes or ids is billed wrongly

**Showed.** A `Recorder` written for release 0.2 put a prefix on each tenant, and took it off in its list. A late stop then took back the wrong renews. If it also changed ids, each restart took its whole history for new, and renewed sandboxes through their pauses. If it embedded its journal, backfills were saved under the names without the prefix.

**Found by** a model's reread of the third fix of [bug 338](bug-338-a-late-change-by-an-earlier-clock.md), and shown by running the tracker's simulations through such a wrapper. No release had it.

**Cause.** A lookup went straight to the journal, by the list or by an embedded method, and so did an embedded `Backfill`. Only `Append` renames. Nor did such a wrapper rename the list's `Overtaken`, which 0.2 did not have.

**Fix.** A list that a wrapper has renamed or filtered gives no lookup, so its tracker has only the list, as in release 0.2. That costs a hash of the names for each list.

**Tried and taken back.** The tracker first gave its events to the wrapper's `Append` as a rehearsal, which saved nothing and showed the names. That mended every case here. But it lost the events that a wrapper added ([bug 463](bug-463-a-rehearsal-lost-a-wrappers-events.md)), and could keep a tracker from starting ([464](bug-464-a-rehearsal-was-retried-for-ever.md), [465](bug-465-rehearsals-outran-a-flaky-wrapper.md)), which is worse.

**Still open** for a wrapper that embeds its journal, that renames only ids, or whose list is empty when its tracker starts. Nothing then shows the renaming before the first lookup. The changelog tells such a wrapper to have its own `Lookup` and `Backfill`.

**Tests.** `TestATrackerLooksNothingUpBehindARecorderThatRenamesItsList` shows the fix, and `TestATrackerSavesTheSameThroughARecorderThatRenamesAndEmbedsItsJournal` what is open.

**Ended in 0.4** by [the tracker that only states facts](../315-a-tracker-that-only-states-facts.md). The tracker uses neither `Lookup` nor `Backfill`, so every event passes through the wrapper. Its test is now a plain assertion.
