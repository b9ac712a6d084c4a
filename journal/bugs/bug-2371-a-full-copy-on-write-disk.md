# Bug 2371: a journal on a full copy-on-write disk does not open

**Open.** `TestAJournalDoesNotOpenOnAFullCopyOnWriteDisk` shows it.

**Found by** a model that tested from outside.

**Showed.** On a full btrfs, the agent and `host adopt` exited 1 until room was freed. A running agent stopped the watermark, and the status blamed its link. Nothing was lost.

**Cause.** The journal takes it that an overwrite needs no room.

**Fixed part.** A host that cannot write its mark now reports `host_disk`, with the error. `TestP8AHostSaysThatItsDiskHasNoRoomForItsMark` checks that.

**Why it is open.** A bound or a seal must be durable before it is promised, so neither is possible with no write. Shipping the saved events from a journal that is only read has not been tried.
