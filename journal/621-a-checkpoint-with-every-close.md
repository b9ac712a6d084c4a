# A checkpoint with every close

Later windows depend on what a closed window has read: which sandboxes run, at what size, and when each was last renewed. Release 0.4 kept that only in the cell until the next checkpoint, minutes later. A cell that was destroyed meanwhile took it along (bugs 2031 to 2033).

## What we rejected

- **Saving the state before each close.** That takes seconds for a million sandboxes, against a close of 0.4 s, and cannot keep up with windows of a second.
- **Saving it just after each close.** That only narrows the gap.
- **Keeping only the takes and stops.** A tracker's next renew would then prove time that a closed window had already charged.
- **Listing the sandboxes as unresolved.** The evidence could have been kept.

## The decision

Each commit of whole windows leaves a checkpoint at their end, in one of two ways.

Mostly it is the last saved state with a *transcript*: the cells' batches since then, copied as they came. They are written as they arrive, so the close adds only about the last second. A window of 100 s or more has its state saved 25 s before its end, and only those 25 s are copied. Every load bills the transcript, so ordinary restarts use the code that a disaster needs. It checks each window's count and digest against those that were billed.

A backlog has too many events to copy. Its windows wait until the state is saved, and those that are ready together share one save.

## What it costs

- The billing database holds up to a few minutes of events as the cell stores them, which may include their ids and labels.
- With windows under 100 s, it takes as many bytes a second as the cells do.
- The first close after a backlog, a recovery or a long stall waits for the state, and for all history before it, to be written.
- A standby waits ten times as long for a leader that is writing as for one that is idle, so that it does not interrupt that save.

## What it does not cover

Rows that close early by tenant are in [entry 622](622-early-rows-keep-what-they-read.md).
