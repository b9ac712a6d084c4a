# A return is saved, and not transcribed

**Problem.** In `fleet-return` at the cutoff, a window has 100 million late events or more. Their transcript is 4 to 6 bytes each, and the state that they lead to is 90 MB. The biller wrote both ([bug 5640](bugs/bug-5640-a-return-wrote-a-transcript-and-then-a-save.md)). It did the same when the return was awaited ([bug 5642](bugs/bug-5642-an-awaited-return-waited-for-its-transcript.md)).

**Decision.** A leg is given up once its late events take half of the book's memory, which is about what a save writes. That is a second or so into a return's window, and the rest is not abridged. The close takes a snapshot, and its bill is staged beside the save's last pages.

| Rejected | Why |
| --- | --- |
| Saving only what has changed | Every live sandbox renews in each window. |
| A limit on all of a leg's bytes | A healthy fleet with windows of 60 to 99 s would then wait for a save at each close. |
| Going by the last window's count of events | It misses a return's first window, and an hour says nothing of the next. |
| Staging as soon as the snapshot is taken | `closed_at` is set before the staging, and would be early by a whole save. |

## Figures

`BenchmarkReturn/10s`, changed to have 740,000 more sandboxes, random times and PostgreSQL 7 ms away at 120 MB/s. One run each, on four cores of a shared machine. Its usual times are so regular that their transcript compresses to nothing.

| | Before | After |
| --- | --- | --- |
| Million late events a second | 6.8 | 9.9 |
| The server wrote, MB/s | 77 | 29 |
| The database grew to, MB | 1,226 | 389 |
| Closes, s | 1.3 to 2.0 | 1.8 to 2.4 |
| Billing stopped for each save, s | 0.3 to 0.6 | 0.02 to 0.04 |

At that rate the link could just carry the transcript, so the closes are about half a second later now, and their windows are larger too.

On 64 machines, with other changes, windows had 237 to 458 million events. The first two saves were 82 and 86 MB, took 0.19 and 0.24 s to make, and stopped the billing for 0.07 and 0.11 s. Beyond their staging, the three closes took 0.7, 1.9 and 1.4 s from the snapshot to the commit, where closes had waited 3 to 4 s. The standby billed those windows' last slices 0.4 and 3.4 s after the leader.

**The archive outweighed the state** in that run, and staging waited a second for it to go out. So the stopped sandboxes are now archived 3 s before such a close, and staging begins with up to a sixteenth of `--memory` still queued. With 900 hosts in that benchmark, at 38 million events a second, three closes went from 2.0 to 2.2 s to 1.6, in one pair of runs. That has not been run on machines.

## A takeover

A standby's history is its own, and a successor's first save writes all of it ([bug 5641](bugs/bug-5641-a-successor-wrote-a-whole-returns-history.md)). So at a close that the leader has committed with a save, a standby whose own history outweighs that save loads it in place of its book. Its folder keeps the later events. With 800,000 sandboxes on a machine of 8 cores, that took 0.75 s. No biller has yet been killed during a full return with this change.

| Rejected | Why |
| --- | --- |
| Starting the standby's pass again | It would have to fold again what it has of the next window, and a return leaves it no time for that. |
| Taking only the leader's archive | The two billers archive at different moments, so steps would be lost or doubled. |
| The standby stores its history as it goes | Only the leader may write, and it would double the load. |
