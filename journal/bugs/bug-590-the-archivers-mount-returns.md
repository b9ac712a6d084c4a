# Bug 590: the archiver stayed down after its mount returned

**Found by** reading the unit. `RequiresMountsFor` stops the service when the mount goes, and `Restart=` does not undo a stop.

**Fix.** The unit is also wanted by the mounts of `/var/lib/plimsoll/archive` and `/var/lib/plimsoll`, so their return starts it. The other services were left as they are: an agent or replica that started whenever its disk was mounted would start in the middle of a restore.

**Test.** `packaging/check.sh` enables the unit in a scratch root and looks for the link. No running systemd has been tried.

**Area.** archive
