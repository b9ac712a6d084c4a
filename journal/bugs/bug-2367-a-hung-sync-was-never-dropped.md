# Bug 2367: a disposable host with a hung sync was never dropped

**Found by** a model that tried other fixes from outside.

**Showed.** The syncs of a host with `--ack landed` hung, and it held the cell's watermark for as long as they did.

**Cause.** The bound cannot rise without a sync. But heartbeats need none, and the cell drops only a silent host.

**Fix.** Once a sync has lasted 10 s and all its saved events have landed, such a host hangs up. It connects again when the sync ends. To the cell that is a cut in the network.

**Cost.** A sync of over 10 s and `--fence-after` now gives a drop, which the bill lists. One that hangs under the journal's lock is still vouched for during a minute.

**Test.** `TestP11OnlyADisposableHostFallsSilentWhileItsSyncHangs`.
