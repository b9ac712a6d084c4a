# Bug 4223: a healed network delivered the event that a test had damaged

**Area.** agent

**Showed.** `TestP11AnUnconfirmedEventThatCannotBeReadIsOwedByNobodyAndItsIDIsForgotten` waited in vain for a second epoch, in 18 of 540 runs on busy cores.

**Cause.** The test's. It saves two events in a cut, damages one on the disk, heals the cut and opens the journal again. But a healed network delivers what was sent. If the old connection's bytes were ahead of the new hello, both events landed whole, and the journal rightly kept its epoch.

**Fix.** The reopened journal gets a new network, and the old one stays cut. Every check is unchanged, and 288 of 288 runs passed.
