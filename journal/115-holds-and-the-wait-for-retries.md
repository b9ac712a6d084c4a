# Holds that outlive a restart, and a floor that waits

An agent was down over a window's end, and its daemon retried a second after the restart. The floor had already caught up, so every
event was moved: a sandbox that ran 4 s was billed nothing, and one whose reap had a five-minute hold was billed 9.7 s too much. Other
people's billers may never look at `reported_time`, so the first defence is to move less.

## The wait

After a start, or the first refusal for want of room, floor and ceiling stay for 3 s. The mark records when the wait began, a restart
within it gets only the rest, and none begins for another minute. We charge a wait whole when it begins. Counting the time really
spent would need a write for each second of it, to gain a wait for a host that crashes twice in a minute.

The price is that every restart holds the cell for 3 s more. A rolling restart of four hosts, each away for 1.2 s, left the watermark
3.7 s behind, where the test used to allow the absence and 2 s.

## Where holds are kept

| Design, on paper | Against it |
| --- | --- |
| In the mark | 65,536 do not fit in a slot |
| As records in the segments, sharing the events' sync | A new kind of record in a released format, and an end needs room on a full disk |
| A log of their own | The same need for room, and compaction |
| Slots that are overwritten | A torn write can spoil a neighbour |

The floor may pass a hold only once its end is synced, or a restart would find a hold below a bound that has landed, and call that a
fork. So ending a hold must work on a full disk, which decided it. A spoilt slot reads as a hold that has ended, and that costs only a move.

An end is written at once and synced later. Otherwise a kill just after an append would bring back a hold that nobody means to use, and the
cell would wait out its `ttl`. A power cut in that moment still can, which is why a daemon lists its holds.

We forgot that the simulator's hosts are daemons too. Killed with holds open, they stalled two workloads until they released them.

## Refusals

A hold used to end when its event was numbered, and a packed batch was emptied then, though the commit could still be refused. Now the commit
carries its tokens. Emptying a batch as it is read lowers the peak of a 16 MiB request, so the agent, whose client has the
original, asks for that with `Disposable`.
