# A witness for journals

**The problem.** Back up a cut-off host's directory, save 100 more events, and restore with `cp -a`. One event of 101 was billed, and the epoch was `healthy`.
A journal knew a copy by the inode of its `lock` file, and a restore in place keeps that inode. The store could not help: it had heard nothing since the backup.

| Option | Why not, or why |
| --- | --- |
| Compare each file's `ctime` with its `mtime`, which `cp -a` sets back | It needs no second place and survives a reboot. But `chown -R`, which container platforms run at each mount, looks the same, and every false alarm ends in a declared loss. A plain `cp` escapes it. Not built. |
| A witness in memory, as replicas have | A restore is often followed by a reboot. |
| A witness on disk | A restore of the whole of `/var` takes it back too. |
| **Both** | A receipt is written after its commit's sync, so it is never ahead. Unlike a replica's witness it never vouches for a disk, and so needs no boot id and no sync. Any number can be kept, and one that is missing does no harm. |

The two writes and the check of [the segment's name](127-files-that-lose-their-names.md) take 5.5 to 5.8 µs a commit, beside syncs of 0.4 to 1.4 ms on the same busy machine.

**What a journal does about it.** It could treat the missing events as a gap, as it does when the receipt in `mark` is ahead. But a witness may be behind, so
it does not know where the gap ends. It goes on as a file copy instead, a path that was already tested, and its epoch stalls.
If that epoch has left without those events, the next one owes the loss.

**The name** of a witness is a hash of the host, the salt and the lock's identity. By path, a snapshot mounted elsewhere would escape it. By salt alone, a file copy
that runs on the same machine would accuse its original.

**A wrong guess.** The first version stored its finding in `state` and began the witness afresh. 8,000 seeds passed. Among the next 30,000, two restored a
backup, started the agent, and restored it again, which erased the finding. The witness now keeps each receipt that a journal was found to lack.

**What is left.** If the witnesses are lost with the rollback and the store has heard nothing, no record of the events exists anywhere.
