# A survivor from a bucket

**The problem.** A cell that lost every disk could not be recovered, and its hosts' unlanded events had nowhere to go. The plan was to archive sealed windows and "a recent checkpoint".

## A checkpoint is not enough

A checkpoint says that the open hour's events have landed, so no host sends them again, and no Parquet file has them yet. The biller also resumes from a cursor that is up to a window
old, and reads a day back for a late event. We saw this on paper, and built only the last of these:

| The archive keeps | Against it |
| --- | --- |
| A checkpoint at each window's end | No entry divides two windows, as hosts' times interleave. And up to an hour would rest on the hosts alone. |
| An old checkpoint, from before every cursor | Hosts send hours again, and each wiped host in those hours is a loss. |
| The replica's segment files | The archiver must run on a replica, and the open segment is always missing. |
| **Stretches of the log, and then a checkpoint at their end** | Two days of events are stored twice. |

The result is a replica whose `--retain` was two days and which stopped ten seconds early. The ordinary recovery already handles that, and needed no change.

## Whose id it has

With its old member's id, a restored directory is an old disk with no witness. One such is safe. But the natural mistake is to restore all three, and they would pass one another's
restart gates and go on in the old life with a shorter log, giving old cursors new events. Running the recovery offline, inside `--from`, avoids that, but loses its refusals: that a
majority is still up, and that a real survivor has more. So the replica gets an id that no membership has. It greets the others, can never vote, and only `cell recover` makes it a member.

## Which checkpoint is the newest

Indexes fall at a recovery, and the cell clock can have been wrong. Names sort by the recovery's watermark, the count of lives, and then the index. An earlier life's stretches
serve as far as the lives share their log, so nothing is uploaded again after a recovery.

## What it cannot know

Events after the archive's end exist only on hosts. Where a known host has deleted them or was wiped, the watermark waits for a declared loss. A host that enrolled after the end and is
not running leaves no trace in the cell, as with any survivor that is behind. We did not make enrolment or `host retire` wait for the archive: a bucket's outage would then stop a fleet from scaling.
The biller's record has the runs that it billed, so `--confirm` could refuse while some belong to no known host. That would catch such hosts after a long outage of the archiver, and is not built.
