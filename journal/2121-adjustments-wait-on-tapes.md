# Adjustments wait on tapes

**Problem.** A return brings an adjustment for each tenant and missed window. Each took about 700 bytes until its commit ([bug 5105](bugs/bug-5105-adjustments-outgrow-the-memory.md)).

**Decision.** The ledger gives them by tenant, and the database wants them by window. So each worker sorts a few thousand at a time onto a *tape*, which shares the memory and the scratch file of the window's lines. The commit merges the tapes, a sheet at a time. The stored rows are as before.

**What failed.** At first a tape only pointed to each adjustment's lines, which lay by tenant. Reading them by window then fetched 16 KiB for each, and a test of 300,000 took 7.5 s. With a few lines kept beside their adjustment, it takes 1.8 s.

[Decision 2261](2261-adjustments-on-every-session.md) has since dropped the order of names.

**Not built.** Summing adjustments as intervals would make them cheaper to bill, but not fewer to write.
