# Log that the archive may give up

**Problem.** A checkpoint was saved only once the archive had the log from the oldest registered reader on. A new or dead reader, or the archiver's own backlog, so filled a volume that had room for every window (bugs 2082 and 2083).

| Option | Result |
| --- | --- |
| Keep only `--retain` | A biller that is down for longer loses its usage if the cell is then destroyed, though the archive had room. |
| Move the archiver's position after each window | The backlog's log is still copied first, and other readers still fill the volume. |
| Keep what readers need while it fits | Chosen. |

A checkpoint now says where `--retain` begins. The log from there, as far as an unsealed window or a reader needs it, is essential. Anything older is given up when a write finds no room: first what has expired, and then the older half of the rest, since the oldest windows are archived first. The cell still has all of it, because the same readers hold its retention.

`contents.json` records what was given up, so that no archiver copies it again. It is written before the deletions, or as soon as one has made room for it.
