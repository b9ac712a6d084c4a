# Bug 508: data on tmpfs was confirmed, and lost at a reboot

**Showed.** An agent with its journal under `/dev/shm` confirmed events. A sync on tmpfs succeeds and keeps nothing, and `/tmp` and `/run` are often tmpfs.

**Fix.** `disk.CheckDurable` asks `statfs` about the path, or about the place where the path would be made, through links. `agent`, `store`, `tally`, `up`, their `--check-config` and `host.Open` refuse tmpfs and ramfs without `--allow-volatile`. Witnesses are meant to be in memory, and are not checked. `sim` and `demo` open their data below that check.

**Limit.** A disk that is itself in memory, such as zram or an overlay on tmpfs, passes for a disk.

**Test.** `TestDataInMemoryIsRefusedUnlessAllowed`. Where `/tmp` is tmpfs, `testkit` moves the tests' directories to `/var/tmp`.
