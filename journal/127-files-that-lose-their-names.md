# Files that lose their names, and descriptors that run out

**Deleted files.** Writes to a deleted file succeed. A clean-up that removed a journal's open segment got 200 for appends that never landed, one that removed every
replica's lost landed events at the next restart, and one that removed `lock` let two agents write.

Stopping the writer would be simple, but the open descriptor is the last copy of those events. So `disk.Pinned` compares the name's identity with the file's, and copies the
content back. That is done before each commit, where a failure can still refuse it cleanly, and twice a second, for a writer that is idle. inotify would need a goroutine in the cores, and
misses what other machines do on NFS. The lock is on the directory, and still on the file, which is the only one that NFS shares.
Closed segments are not held open: their loss is damage, which stalls by name or is repaired from a peer. So is the loss of the directory itself.

**Descriptors.** Every error but a full disk stopped a writer, though a failed `open` has changed nothing.

| | Choice | Why |
| --- | --- | --- |
| Replica | Its file system waits for a descriptor | It already bears a slow disk. The other way was to make a dozen callers repeatable, one of which took any read error for a missing state. |
| Journal | The append gets `unavailable` | Waiting would hold the journal's lock, and with it the requests whose connections are the descriptors. |
| Both | Connections leave 64 descriptors, or half of a lower limit | A sixteenth of 64 was four. |

One call was ambiguous: a new segment whose directory cannot be opened for the sync may or may not survive. That sync now goes through the lock's descriptor.

**`--keep`** counted from saving, so a backlog of 25 hours was deleted seconds after it landed, when a recovery was most likely to need it. Counting from the agent's start
needs no storage, but an agent that restarts daily would never delete. The mark now has a list of positions, each with a time by which it had landed, in steps of a sixteenth of `--keep`.

**A disk that can only be read** is adopted through a copy. An overlay would save the space, but a branch that is asked for must outlast the command, so its state needs a real directory anyway.
