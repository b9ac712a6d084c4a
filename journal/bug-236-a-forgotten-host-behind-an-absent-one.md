# The bills cannot show a forgotten host while another is away or lost

**Open.**

**How it shows.** `--confirm` passes though the bills have events of a host that the recovered cell does not know, if any known host is away or has a pending loss. The watermark then does not wait for the forgotten host, unless the operator has compared the inventory.

**Found by** the author of the fix of bug 120, a model.

**Cause.** A run does not name its host, so the absent one may have saved those events.

**Why it stays.** Refusing regardless would stop every recovery in which an absent host had restarted since the survivor's log ended, until it returned or was declared lost, and would still not tell for a lost one. A fix needs the host of each run in the biller's record, which was not tried.

**Test.** `TestP6TheBillsShowAForgottenHostWhileAnotherIsAwayOrLost`, with `testkit.KnownBug`.
