# Bug 2237: an uptime hid equal coarse meters

**Found by** a model that tested from outside.

**Showed.** A daemon cut the times of `now()` to milliseconds and kept the uptimes. Of 300 confirmed meters, as few as 2 were billed.

**Cause.** The journal compares only an uptime's remainder, which all of a process's uptimes share. Yet any uptime switched off the refusal of twins.

**Fix.** Twins are found as the journal compares them: two coarse meters are one if their uptimes have one remainder, or if either has no uptime or one that ends in 0. The second is refused, unless it is the same object. Over HTTP the same uptime shows a retry. `now()` skips times in whole milliseconds, so a retry that it dated is not refused.

**What failed.** A first fix took the same uptime for a retry in the libraries too, and one run billed 34 of 35. `now()` rounds its uptimes down by up to 32 µs, so near calls share one.

**Cost.** A library refuses a confirmed coarse meter that is built again, even with its uptime. The first one stands.

**Tests.** `TestBug2237…` in `host` and `internal/agent/tracker`, and two in each client.

**Area.** trackers
