# Bug 2001: workers' equal meters counted once

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** Four processes dated 20,000 equal meters with `now()`, and 19,233 were billed.

**Cause.** `now()` was unique only within a process, and the id ignored the uptime.

**Fix.** [The journal keeps 15 bits of each meter's uptime](../610-which-meters-are-the-same.md), and meters whose uptimes differ all count. Two processes can read the same nanosecond too, so each rounds its uptimes down to a remainder of its own.

**Cost.** An uptime from `now()` is up to 64 µs low.

**What is left.** Two processes whose ids differ by a multiple of 31,741 share a remainder. A power cut or a restore can erase the bits of the last meters saved, and an equal meter of the same microsecond then counts as a retry.

**Tests.** `TestBug2001…` in `host`, and `test_bug_2001…`.

**How it ended.** [Changes have ids](../1300-changes-have-ids.md), so no reading of a clock tells meters apart. `TestBug2001…` in `host` passes.

**Area.** trackers
