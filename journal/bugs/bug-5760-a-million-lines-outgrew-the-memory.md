# Bug 5760: the close of a million lines could outgrow the memory

**Area.** biller

**Found by.** Repeated runs of `TestAMillionLinesOfOneTenantStayWithinTheMemory`, before release.

**Showed.** With two or three at once on three cores, its case `sandboxes` peaked at 238 to 259 MiB of 256 in eight runs. Before long lists were cut into sections, and saves written beside a close, five runs gave 229 to 239.

**Cause.** The live heap is at its limit in that close, so all garbage adds to the peak. `findParts` read each spilled chunk into new memory, with little work in between. Each sweep of the sets also made a second index of 15 MB. Undoing the last second's extra cut changed nothing.

**Fix.** `findParts` reads into one buffer. The sets' index is cleared in place while its size suits, and grows to three slots for each set, not four. Nine runs then gave 224 to 241 MiB. The changes were not measured apart.

**Cost.** A growing table of sets is indexed anew more often. That was not timed.

**Test.** The same test, unchanged.
