# Bug 519: a commit number from the future gave no rows and exit status 0

**Showed.** A follower with a corrupt number a year ahead would have billed nothing for that year.

**Fix.** `bills` exits 1 if the number is beyond both the database's last commit and 5 s from now. A number that is ahead of the database but not of the clock is still taken for a lost commit.

**Test.** `TestACommitNumberFromTheFutureIsRefused`, for every value of the number's last five bits.
