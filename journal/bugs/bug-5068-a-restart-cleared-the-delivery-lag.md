# Bug 5068: a restart cleared the alert for a late delivery

**Area.** delivery

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** Bills had waited 23 s for a webhook, and `plimsoll_deliver_behind_seconds` said 3 after a restart.

**Cause.** It counted from the process's start.

**Fix.** The state keeps when the delivery last caught up. With no state, it goes by when the first waiting window closed.

**Cost.** A write every 10 s. With no state and Kafka down, nothing says where the delivery is, so it still counts from the start.

**Tests.** `TestBug5068ARestartKeepsTheLag` and `TestBug5068WithNoStateTheLagIsThatOfTheFirstWindowThatWaits`.
