# A rescuer that keeps going

**Problem.** Two ordinary events stopped the bills until a person acted. Finished rescues counted toward `--max-away` for a day, so the rescuer gave up at the 101st spot host. And it passed over the old epoch of a host that was reinstalled under its own name.

**The limit** now counts only the hosts that are away and unresolved. A large fleet loses hundreds of hosts in an ordinary day, so no daily count tells that from an outage. This gives up a guard of [bug 92](bugs/bug-092-rescuer-acts-on-a-host-that-is-up.md): an outage that spreads more slowly than hosts are rescued reaches no limit. `--at-once` bounds the rate, and the program must check each machine. `TestRescuedHostsDoNotCountTowardMaxAway` replaces that guard's test.

**Old epochs.** The program is asked about an absent epoch whose host is connected under a later one. Such a host does not count as away. A `forked` or `damaged` epoch is still passed over, since it may be on the disk that the host runs on.

The example program would have rebooted or powered off the running machine, so it has to know. A fourth argument would break programs that check their arguments, so the rescuer sets `RESCUE_HOST_UP`.
