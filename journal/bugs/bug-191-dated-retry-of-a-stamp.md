# Bug 191: a dated retry of a stamped event landed twice

**Showed.** A meter with no time landed. A restored journal saved its retry, with its true time, while cut off: 100 was billed as 200.

**Found by** a tester.

**Cause.** The recall took the landed stamp for a time that the caller had given, and so for a contradiction.

**Fix.** The same id and content make a repeat, as they already did on a journal that had read the ids first.

**Cost.** An id that is used again on another journal, with the same content and another time, counted as a retry. That was [bug 266](bug-266-reused-id-is-dropped.md).

**Test.** `TestP1ARetrySavedWhileCutOffMayGiveATimeThatItsFirstTryLacked`.
