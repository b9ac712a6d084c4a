# Bug 1022: a window's count `ignored` was one too low

**Showed.** Seed 900068 of `TestP10RowsClosedEarlyAreThoseOfTheWholeWindow/lines` counted 8 ignored renews in one window, where the naive rules count 9. Every row, line, adjustment and other count of that history was right.

**Cause.** Renews after a stop begin a stay once a later renew confirms them. If that later renew is hidden in a step, the rules begin the stay at the step's first renew. A renew that only carried meters, and lay between those two, then joined the stay. In truth it came before the confirmation, and is in no stay.

**Fix.** Such a renew makes the biller fetch the places of the hidden renews. The test now always runs that seed.
