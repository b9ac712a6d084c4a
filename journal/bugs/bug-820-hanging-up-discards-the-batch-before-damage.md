# Bug 820: a host that hangs up at damage loses the batch before it, again and again

**Showed.** In the seeded simulation, a host reconnected five times a second for 40 s and landed nothing. It sent the events before a damaged one, met the damage, and hung up. The leader discards the queued batches of a closed connection, so the next welcome was the same. Either mode of acknowledgement could meet it.

**Fix.** The shipper waits for its batches in flight before it reconnects.

**Test.** `TestTheEventsBeforeADamagedOneLandBeforeTheHostReconnects`.
