# Bug 3013: `--fence-after` without `--ack landed` did nothing

**Found by** a model that tried release 0.5.0 as a user.

**Showed.** The agent took the flag. Its host was never dropped, and held the bills when it died.

**Fix.** The agent and `host.Open` refuse the setting without that mode.

**Test.** `TestFenceAfterNeedsAckLanded`.
