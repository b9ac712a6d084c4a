# Bug 915: one bad sector lost a whole volume

A volume has parity for its table and two copies of its directory. But the pages and the parity lay side by side, and the copies 512 bytes apart. One bad sector of 4 KiB could damage two of them, and the replica then lost up to 45 s of a large cell. A peer could repair that, but a sole survivor could not. The earlier tests flipped single bits.

Gaps of 4 KiB now separate those parts, which costs under a thousandth of a large volume. In a file's first 64 KiB the gaps are 512 bytes, so a volume that small can still be lost whole, as a packed segment can. No release has written volumes, so the format changed in place.

`TestBug915OneBadSectorLosesTwoChunksAtMost` spoils each sector in turn. Without the fix, 2 of 81 lose the volume.
