# Bug 3800: a refused numbered batch starved its host

**Area.** shipper

**Showed.** `TestP1ToP8`, in one seed of 1,500. A host's events never landed, and an operator declared its epochs lost in turn. No release had it.

**Cause.** The leader refuses a numbered batch that it would have to split, and a refusal discards the batches that the session has queued. The host then sent the refused events in ordinary blocks, but numbered the newer ones behind them. Those were refused too, before any queued batch had landed.

**Fix.** After a refusal, a host numbers nothing until the refused events have landed.

**Tests.** `TestBug3800NothingIsNumberedUntilRefusedEventsHaveLanded`.
