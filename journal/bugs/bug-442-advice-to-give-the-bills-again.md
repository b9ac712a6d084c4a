# Bug 442: `status` advised `--bills` after they were given

**Showed.** A host that waited for a recovery's confirmation had a remedy and a detail that began with `cell recover --bills`, though the cell had the bills.

**Found by** a tester.

**Cause.** The texts were fixed.

**Fix.** The remedy and the host's own words name `--bills` only until the cell has some. It costs nothing.

**Test.** `TestP8TheRemedyAsksForTheBillsOnlyUntilTheyAreGiven` covers the remedy.
