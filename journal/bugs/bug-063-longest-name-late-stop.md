# A late stop for the longest name ended billing

**How it showed.** No window closed again, and nothing was logged.

**Found by.** The review of release 0.2.0.

**Cause.** The biller read that sandbox's renews again. The request had its name, and so passed the replica's limit. The replica hung up with no word, and the reader tried again for ever.

**Fix and cost.** A request may have 256 KiB, which holds the longest tenant and sandbox together. A larger one is refused as `invalid`.

**Tests.** `TestAStreamTakesTheLongestNamesAndRefusesLongerOnes`.
