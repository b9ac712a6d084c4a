# Bug 2240: a resize was refused while `Alive` had yet to answer

**Found by** a model that tested from outside.

**Showed.** With a slow `Alive` and no history, a Go daemon's 84.5 vCPU-seconds were billed as 14.2.

**Cause.** `Track` returns after a second, and a listed sandbox did not count as running until `Alive` had answered for all.

**Fix.** A resize that is dated after a listed sandbox's last event vouches for it.

**Tests.** `TestBug2240…` in `host`.

**Area.** trackers
