# Bug 2340: a running delivery did not notice that its topic had become compacted

**Found by** a model that tested delivery on real processes.

**Showed.** `cleanup.policy=compact` was set while `deliver` ran. It went on sending, and compaction left 100 of 300 tokens.

**Cause.** The policy was read only at a start or after a failure.

**Fix.** It is read before each page. Rows that were sent before the change can still be compacted, which no producer can prevent.

**Cost.** One more request to a broker for each page.

**Test.** `TestATopicThatBecomesCompactedGetsNoMoreRows`.
