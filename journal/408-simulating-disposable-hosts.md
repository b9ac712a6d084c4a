# 408: Simulating disposable hosts, lines and a standby

**Churn happens inside a process.** A fault is a signal to a process, so hosts share one only if the same faults hit them. `big-cell` has 750 departures, and a process for each would cost more than the cell. So a *slot* is a host and its replacements, which share a process, and a fault hits whichever is in service. No host leaves within 10 s of a fault on its slot.

**Death is silent.** After SIGKILL the kernel closes the sockets, which a destroyed machine does not do. So `destroy` freezes the process for good and deletes its disk. A host that dies by churn has its simulated network cut for good, in the middle of whatever it is doing.

**A host that retires reaps its own sandboxes.** A forced retirement appends reaps that no append returned, and the checker would have to excuse those. So the simulator does not exercise `--retire-on-exit=force`.

**Only hosts that leave or have a fault write receipts.** Receipts and spools for all 7,500 disposable hosts would take 5.8 GB in `big-cell`. The other hosts keep a count and two hashes of the seqs and times that their appends returned, which must be where the events landed. A lost disk excuses no confirmed event of a disposable host.

**An unplanned drop is no violation, but the run does not count.** The dropped host's unconfirmed events land moved, and the host cannot know their first times. It then gives up its account of what ran, and the checker reads the log once more for all such hosts. Skipping P9 for them was the alternative, but overload is when that check matters most.

**Lines are checked without the biller's code.** Each host charges what ran to a hash of the tenant multiplied by a hash of the dimensions. The second hash is no sum over the dimensions, or two lines could swap a value unseen. A second sum holds each window's lines to its rows.

**A standby can have a machine of its own.** Two billers on eight cores would slow each other. The standby reaches PostgreSQL through a stream that admits only operators, so this needs `--tls`. Its notes go to the biller's machine, which decides once for each fault which of the two committed last. With SQLite both stay on one machine.

**What it found.** With 6,000 hosts, closes came 25 to 47 s late while the biller used 0.8 cores. The biller read the cell again for each host that had a late event, one host after another.

**Runs of `disposable`.** The whole hour has not been run. A run of 25 minutes met [bug 841](bugs/bug-841-the-checker-waited-for-a-dead-replica.md). Two runs of 7 minutes, with denser faults and churn, shared four busy cores with a test suite. Both lost no saved event, billed exactly what ran, and swapped the spare in after 61 s. Neither counts: seed 22 dropped 3 healthy hosts, and seed 731 dropped 5, just after both cells had stood still for about 20 s. Seed 731 also failed P6. One of its five hosts had finished retiring without an error, but the cell gave only a notice of its drop. That is unresolved.
