# Bug 2237: an uptime hid equal coarse meters

**Found by** a model that tested from outside.

**Showed.** A daemon cut the times of `now()` to milliseconds and kept the uptimes. Of 300 confirmed meters, as few as 2 were billed.

**Cause.** The journal compares only an uptime's remainder, which all of a process's uptimes share. Yet any uptime switched off the refusal of twins.

**Fix.** A coarse meter is refused if an equal one had another uptime with the same remainder.

**What is left.** A meter with no uptime, or a raw one that ends in 0, still equals a meter with any uptime, and the two count once. One TypeScript run on busy cores had 35 confirmed and 34 billed. That was not traced, but its `now()` gives no uptime after repeated pauses.

**Tests.** `TestBug2237…` in `host`, and one in each client.
