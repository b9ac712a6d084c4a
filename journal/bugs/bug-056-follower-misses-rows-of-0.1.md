# A follower was never given the rows of 0.1

**How it showed.** `bills --after-commit 0` left out every row that release 0.1 had closed.

**Found by.** The review of release 0.2.0.

**Cause.** The upgrade gave them commit 0, and a follower asks for more than 0.

**Fix and cost.** They have commit 1. The step to format 4 mends a database that 0.2 upgraded, and `bills` reads formats 2 and 3 in the same way. A follower that is already past 1 must ask from 0 once more.

**Tests.** `TestP7AFollowerOfCommitsIsGivenTheRowsOfFormat2` and `TestAFollowerIsGivenEveryRowOfADatabaseThatIsNotYetUpgraded`.
