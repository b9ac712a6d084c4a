# Bug 3500: the trail lacked recent events of a slow host

**Showed.** In `big-bill` on separate machines, one machine of hosts was slow. The biller and its standby both read a cell again in their first window, with no restart, and the close waited for that.

**Cause.** A batch of 4,096 events or more counted as a backlog's, and was left out of the trail. But a cell joins a host's batches for a reader that is behind, and a slow host sends large ones itself. A stop that was held then fell among renews that only the cell had.

**Fix.** A large batch is left out only if its last event is also ten minutes old. No bill was wrong.

**Test.** `TestBug3500ALateStopAfterALargeLiveBatchReadsNoCell`.
