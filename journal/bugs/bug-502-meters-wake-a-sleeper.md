# Bug 502: meters on renews woke a sleeping sandbox

**Showed.** A daemon reported a hibernated sandbox's storage on renews, the only type that could carry a meter. Two of those confirmed each other and began a stay at the old size, so 1 s was billed as 13.

**Fix.** Meters have the type `usage`. For daemons that do not change, a renew with meters and no terms begins no stay after a stop. That is keyed on the level of the page that has the event, so every biller gives the same bill, whenever it was upgraded.

**What it took in the steps.** Ending a step wherever such a renew follows a bare one would have cost a step for each event of some daemons. So a step is marked as having only such renews, or some. A mixed step is read again from the cell only if it lies after a stop. A sleeper's renews begin no stay, so nothing ever put their steps away: `FindIdleMeters` does.

**Tests.** `TestP9ARenewWithOnlyMetersBeginsAStayOnlyAtLevel1`, `TestMetersOnTheRenewsOfASleeperDoNotPileUpInMemory`, and the scrambled histories.
