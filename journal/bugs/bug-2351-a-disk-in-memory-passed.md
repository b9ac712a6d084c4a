# Bug 2351: a disk in memory passed for a disk

**Found by** a model that read the limits of release 0.4.0. It is what [bug 508](bug-508-data-in-memory.md) left.

**Showed.** An agent confirmed events on zram, or on an overlay whose upper directory is tmpfs. A reboot loses both.

**Cause.** The check asked only for the type of the file system at the top.

**Fix.** `disk.CheckDurable` follows the path down: from an overlay to its upper directory, from a partition, RAID or device-mapper device to those below it, and from a loop device to its file. It refuses zram and RAM disks as it does tmpfs.

**What is left.** A process cannot see below a container's root or a virtual machine's disk, and cannot tell whether a device honours syncs. Refusing every overlay would stop the README's commands in any container.

**Tests.** `TestADeviceInMemoryIsFoundUnderOtherDevices` and `TestAnOverlayIsJudgedByItsUpperDirectory`.

**Earlier reproductions.** Those of bugs 100 and 104 make their failing disk from a loop device on tmpfs, which is now refused. With `--allow-volatile` added and nothing else changed, both hold.

An outside check of bug 104 keeps its journal on such a loop device, so its copy now gives `--allow-volatile`.
