# Bug 412: a returning host's old bound was called healthy

**Showed.** In an upgrade under faults, on an overloaded machine, an agent was restarted, and its connection then timed out before it had landed anything. For 2 s `held_by` called it `healthy`, with no remedy, though its bound had held the watermark for up to 6.4 s. It was `unreachable` before and after. That broke P8 briefly, and changed no watermark or bill.

**Found by** the promise check, and traced by a model.

**Cause.** The leader noted that a bound had risen only while its producer had a session. A bound that landed after the session had ended was first seen when the host returned, and counted as having risen then. So it was not taken for stuck for another 3 s. The run's record fits this: the bound was from the moment at which the agent stopped, and the host was already absent when it was first listed. The leader's state was not recorded. Release 0.2.0 has the same code.

**Fix and cost.** The entry in flight lists the producers whose bounds it raises, and its commit dates the rise. The leader no longer keeps a second copy of each bound, or polls for changes. No cost is known.

**Test.** `TestP8AnOldBoundIsNotHealthyThoughItLandedAfterItsHostHadGone` failed before the fix. The run that showed the bug was not repeated.
