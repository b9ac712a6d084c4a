# Bug 29: turning grants off broke their promise

**Showed.** `--grants` was turned off while the host was cut off. A claim got 200, unmoved, and landed 5 s later than its reply said.

**Found by** the review of release 0.2.0.

**Cause.** Takes and holds were checked only with the flag. But the host had given up the grant for all tenants, and the cell closes other tenants' windows without it until it asks for that again.

**Fix.** The check goes by the grants that the host has, whatever the flag. A host that has the grant for all passes at once, as before.

**Cost.** Until it has been connected for a moment, such a host refuses a take for a new tenant with `no_grant`, and `?ungranted=save` overrides that. Nothing else can keep the reply true, as the event's window may be final.

**Test.** `TestP10AHostThatTurnsGrantsOffKeepsToThemUntilItHasAllTenants`. It fails if either the takes' check or the holds' goes by the flag again.
