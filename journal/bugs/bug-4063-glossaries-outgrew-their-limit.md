# Bug 4063: glossaries outgrew their limit on memory

**Area.** store

**Showed.** By reading, and then in a test. A replica checked the limit only when it made a glossary of all hosts. Glossaries that were made in a quiet stretch of the log grew as their readers went on. Those of single hosts did not count at all, and 256 could each hold some MiB.

**Fix.** After each use, the least recently used glossaries go until the rest fit. Those of single hosts have a quarter as much room again. One that a reader is still making stays, so that every reader advances.

**Tests.** `TestBug4063GlossariesStayWithinTheirMemoryAsTheyGrow`.
