# Bug 2038: sizes that only a dropped claim gave were free, and not listed

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** In a database begun after retention, a tracker woke a sandbox on another host. Its 8 GPUs were charged nothing, and nothing was listed. An untracked sandbox was listed only once some retained event had given sizes.

**Cause.** Tracked sandboxes were exempt, although a tracker restates only the sets that it was given. And sets that the biller had not seen were taken not to exist.

**Fix.** If a cell was at level 2 where its retained log begins, any sandbox that is charged without its claim and without both sets is listed as `unknown_size`. The exemption is gone.

**Cost.** Such a database lists sandboxes that never had sizes.

**Test.** `TestBug2038ASandboxThatInheritsDroppedSizesIsUnresolved`.
