# Bug 2429: four flapping hosts kept a dead one from being dropped

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A dead host with `--ack landed` held the watermark for as long as four others kept falling silent and returning.

**Cause.** Hosts that are heard late suggest an overloaded network, so the leader then dropped nobody, with no limit.

**Fix.** That evidence now puts off each host's drop by 30 s at most. A leader that sees its own overload still drops nobody.

**Cost.** A live host that an overloaded network silences for 30 s more than `--fence-after` is dropped, and the drop is listed.

**Test.** `TestBug2429FlappingHostsDoNotSpareADeadOneForGood`. On real processes with eight flapping hosts, the drop took 57 s before the fix and 35 s after it, in one run each.
