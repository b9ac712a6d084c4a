# What could close the webhook's open bugs

[Entry 635](635-what-delivery-and-the-archive-leave-open.md) argued that bugs 2305 and 2321 have no fix. Nothing below has been built.

**Bug 2321 has a fix left to try.** The state and the bills go back, but the recovered cell does not. It marks each window that may have changed as `resealed`. The biller drops that mark if it has not closed the window. If `bills.Window` kept it, a webhook's delivery could list `not_compared` for a marked window that ended before the process started. That needs a new column in the billing database. Going by the window's losses needs none, but would list ordinary restarts, and miss a window whose events the hosts no longer keep.

**Bug 2305 can be stopped only by asking.** A second database's first run has the same flags, state and replies as an only database's. So whatever stops the one stops the other, and every first run to a webhook would need a new flag.

**A real Kafka broker.** Debian and conda-forge were searched again. They have only clients, so no test yet kills a real broker or speaks TLS to one. Apache publishes the broker's jars on Maven Central, which was not tried.
