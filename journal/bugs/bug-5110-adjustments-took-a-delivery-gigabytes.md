# Bug 5110: adjustments took a delivery gigabytes

**Area.** delivery

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** For 10,000 rows with 2.4 million adjustments, a delivery to Stripe peaked at 4,899 MiB, and sent its first event after 30 s. With 230,000 adjustments of four lines each, it took 2,075 MiB.

**Cause.** A page's limits counted only its rows' own lines. It also kept the stored lines of every tenant's adjustments.

**Fix.** A page ends before the row that would take it past 40,000 lines of adjustments, and keeps only the stored lines that it needs. One run of each of those inputs then took 496 MiB and 15 s, and 179 MiB.

**Cost.** Adjustments are not stored by tenant, so each page still scans all those of its windows, and twice if it must be shortened. One tenant's adjustments in one window are never split.

**Test.** `TestBug5110APageEndsBeforeItsAdjustmentsFillTheMemory`
