# Bug 4201: a closing host waited for its connections in the wrong order

**Area.** agent

**Showed.** On a starved machine, the race detector failed `TestP2RelayedEventsLandOnceWhenTheRelayFails`: a `sync.WaitGroup` was added to while it was waited for.

**Cause.** A host that stopped shipping waited for its idle connections, and then for its dials. But a dial that nobody takes becomes an idle connection. One that did so just then outlived the wait, and could have made the `WaitGroup` panic.

**Fix.** The host waits for its dials first.

**Test.** `TestP2RelayedEventsLandOnceWhenTheRelayFails` under the race detector, which meets that moment only by chance.
