# Bug 2224: time near a reboot or an undated death is wrong, and unlisted

Found by a model that read the seeded fleet's excuses as faults.

**Showed.** With no excuse but a listing, the fleet's first 12 histories bill 59 s of 1,507 wrongly. 52 s are free between a boot and a sandbox's first evidence, 7 s are free after the last evidence, and 0.2 s are charged after a death that has no time.

**Cause.** Nothing tells the tracker when a sandbox was restored, or when it died.

**Why it is open.** [Histories with other truths leave the same events](../613-what-a-tracker-cannot-know.md). A daemon that records a wake for each restored sandbox, and a dated stop for each death, has no such error.

**Test.** `TestBug2224…` in `internal/agent/tracker` is expected to fail.

**How it ended.** [Undated runs are listed](../1330-undated-runs.md). The seeded fleet now wants each wrongly billed instant listed by the real biller, and still within its old bounds. 7,500 histories pass.

**Area.** trackers
