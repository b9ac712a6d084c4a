# Bug 1087: a slow relay stayed in use

**Cause.** The leader measured a trunk's round trip only before offering it. A follower that later became slow, by less than the host's patience of a second, delayed a third of the hosts for as long as that lasted.

**Fix.** The leader pings each trunk ten times a second, and closes it when every round trip in 2 s has been over 50 ms. Those limits are meant to outlast a garbage collection. They have not been measured in `big-cell`.

**What is left.** A path that is slow only between a host and its relay is used until the delay reaches a second.

**Test.** `TestBug1087ATrunkIsOfferedOnlyWhileItIsQuick`.
