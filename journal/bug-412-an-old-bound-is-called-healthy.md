# Bug 412: a returning host's old bound is called healthy (open)

**Shows.** In an upgrade under faults, on an overloaded machine, an agent was restarted, and its connection then timed out before it had landed anything. For 2 s `held_by` called it `healthy`, with no remedy, though its bound had held the watermark for up to 6.4 s. It was `unreachable` before and after. That breaks P8 briefly, and changes no watermark or bill.

**Found by** the promise check, and traced by a model.

**Cause.** The leader notes that a bound has risen only while its producer has a session. A bound that lands after the session has ended is first seen when the host returns, and counts as having risen then. So it is not taken for stuck for another 3 s. The run's record fits this: the bound was from the moment at which the agent stopped, and the host was already absent when it was first listed. The leader's state was not recorded. Release 0.2.0 has the same code.

**Why it is open.** No fix was tried: it was found after the release's code was frozen.

**Test.** `TestP8AnOldBoundIsNotHealthyThoughItLandedAfterItsHostHadGone`, an expected failure. If the bound lands before the host leaves, the cause is `not_arriving`, as it should be.
