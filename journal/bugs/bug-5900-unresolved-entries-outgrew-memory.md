# Bug 5900: a window's unresolved entries outgrew `--memory`

**Area.** biller

**Found by** a model that pushed the biller to its limits, on real processes.

**Showed.** 840,000 guessed sandboxes in one window took the biller to 446 MiB, and once to 1,342, under `--memory 256MiB`.

**Cause.** Listings and entries were in maps. A save cloned those, a close copied them twice more, and the commit built all their rows at once. A standby or a restart then read them all back, the standby each time that it looked at the database.

**Fix.** Beyond a thirty-second of the book's memory they move to sorted tapes in scratch files. A close merges those by sandbox, and sorts the results on further tapes, so the entries and their order are the same with any memory. A save writes the tapes as a file of its own, and the commit streams the rows. A biller keeps an eight-byte hash of each entry that the database has, and a standby reads only those of new windows.

**Cost.** Only a window with so many entries pays: it writes each about four times to `--scratch-dir`. A state may have one more file, from version 8 of the tables.

**Test.** `TestBug5900UnresolvedEntriesLeaveMemoryAndStayTheSame`, with two planted bugs, and `FuzzSavedEntries`. The seeded tests with little memory spill from the third entry on.
