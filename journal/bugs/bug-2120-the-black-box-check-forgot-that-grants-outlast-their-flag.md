# Bug 2120: two black-box rules forgot that grants outlast their flag

**Found by** the black-box check: `rolling-packed`, seed 873307.

**Showed.** "A stamped event was moved", and "an event with a live hold was moved", for eight events. Their agent had been restarted without `--grants` while it was cut off.

**Cause.** The rules were wrong. The cell was still closing other tenants' windows without that host, so its events with no grant had to move. The manual says so, and a third rule already allowed for it.

**Fix.** All three use `keeps_to_grants`, which ends a second after the host has landed an event of its new run. An event under a grant still must not move. The product is untouched.

**Area.** checks
