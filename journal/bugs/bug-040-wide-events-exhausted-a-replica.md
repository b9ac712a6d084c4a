# Legal events exhausted every replica

**How it showed.** 200,000 events with 250 labels took a replica past 2 GiB when their segment was packed, and again at each start.

**Found by.** The review of release 0.2.0, by a model.

**Cause.** Packs, entries and frames were limited by events and encoded bytes. A block can be thousands of times larger decoded.

**Fix and cost.** `block.Weight` estimates that size without decoding. It limits entries, frames, joined runs, a search's page and the blocks being checked. A heavy packed segment is kept encoded while open, and a very heavy one is not packed, so it takes more disk. A catalog with too many names rules none out. No format changed. The case now peaks at 380 MiB.

**Tests.** `TestAnOpenSegmentOfWideEventsTakesLittleMemory`, `TestASegmentThatWouldTakeSecondsToOpenIsNotPacked`, `TestAnEntryOfWideEventsIsLimitedByWhatItDecodesTo` and `TestAFrameOfWideEventsIsLimitedByWhatItDecodesTo`. Each fails without its limit.

This entry was written afterwards, from the code. What else was tried is not known.
