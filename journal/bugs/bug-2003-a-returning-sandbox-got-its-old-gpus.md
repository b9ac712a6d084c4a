# Bug 2003: a returning sandbox got its old GPUs

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** A sandbox moved away, gave up its GPUs, and moved back with an adopt that named no sizes. 50 GPU-seconds were billed as 115.

**Cause.** The tracker filled in a wake or adopt from the sandbox's earlier stay on its own host, which overrode the terms that the biller would have inherited. The journal's list kept those sets too.

**Fix.** A wake or adopt, and the renews after it, state only the sets that the daemon gave in that run. The list forgets its sets at a tracker's take.

**Cost.** A wake that names no sets depends on the biller's memory of the sandbox, as one on another host always did.

**What is left.** A meter has the dimensions of its own event, and no host knows what another was told. So after a take with no dimensions, meters get the last that were given on this host. The manual asks for dimensions on every take.

**Tests.** `TestBug2003…` in `host`.

**Area.** trackers
