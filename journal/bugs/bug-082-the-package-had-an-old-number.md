# The package had the number of the release before

**How it showed.** apt said that it was already installed.

**Found by.** The review of release 0.2.0.

**Cause.** The build takes the changelog's first numbered heading, and the newest had no number.

**Fix and cost.** The changelog begins with 0.3.0.

**Tests.** `TestTheChangelogBeginsWithAVersionAboveEveryEarlierOne`.
