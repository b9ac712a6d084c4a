# Bug 299: events that are alike froze a replaced journal

**Showed.** A host had landed 60,000 events with no id, in appends of 2,000 that were alike. Its new journal spent 13 CPU-s reading them, and an append waited 20 s.

**Found by** a tester.

**Cause.** Such events get consecutive keys, and each looked for its key from the first on. Retries of them did the same.

**Fix.** Both keep count of the keys that are taken.

**Cost.** Up to 16,384 counts in memory.

**Test.** `TestP8EventsThatAreAlikeTakeNoQuadraticWork`, which made 18 million reads without the fix.
