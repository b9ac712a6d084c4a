# Bug 5110: adjustments took a delivery gigabytes

**Area.** delivery

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** For 10,000 rows with 2.4 million adjustments, a delivery to Stripe peaked at 4,899 MiB, and sent its first event after 30 s. With 230,000 adjustments of four lines each, it took 2,075 MiB.

**Cause.** A page's limits counted only its rows' own lines. It also kept the stored lines of every tenant's adjustments.

**Fix.** A page ends before the row that would take it past 40,000 lines of adjustments, and keeps only the stored lines that it needs. One run of each of those inputs then took 496 MiB and 15 s, and 179 MiB.

Each page then still scanned all the adjustments of its windows, and twice if it had to be shortened. Now a commit puts those for one window in the order of their tenants' sheets, and format 8 records the sheets that each 256 of them span. A page reads only those that span its own, once. [Decision 2261](../2261-adjustments-on-every-session.md) has the figures.

**Cost.** A page still reads up to 512 adjustments for each window that its rows adjust, however few rows it has. What release 0.6 committed is scanned whole. One tenant's adjustments in one window are never split.

**Test.** `TestBug5110APageEndsBeforeItsAdjustmentsFillTheMemory`, `TestBug5110APageReadsOnlyTheAdjustmentsNearItsRows`
