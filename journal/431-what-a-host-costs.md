# A host's cost is mostly waking up

The targets for an agent under TLS with real syncs were 0.1% of a core and 0.2 GB written a day when idle, and 10 µs an event in batches of 100. The first is met. The second is missed, and the third is met only from Go at 100 batches a second.

## Figures

All variants ran side by side on four cores of a busy virtual machine, against one cell. Each figure is the median of three consecutive spans of the process's CPU time. Events have UUIDs, and "before" is the commit before these changes. Peak memory was 23 to 45 MiB, in runs of under a minute.

| | 0.3.0 | Before | After |
| --- | --- | --- | --- |
| Idle, % of a core | 0.214 | 0.140 | 0.087 |
| Idle, `--ack landed` | | | 0.094 |
| Idle, GB written a day | 0.71 | 0.71 | 0.71 |
| HTTP, 20 batches a second, µs an event | 19.4 | 20.1 | 16.5 |
| The same with grants | | 22.6 | 19.5 |
| The same with `--ack landed` | | 18.8 | 16.8 |
| HTTP, 100 batches a second | | 15.8 | 14.6 |
| Go, 20 batches a second | | 15.0 | 14.6 |
| The same with grants | | 16.4 | 16.1 |
| The same with `--ack landed` | | 13.9 | 13.4 |
| Go, 100 batches a second | | 9.9 | 9.7 |

## The floor

At 20 batches a second from Go, Go's scheduler and its monitor thread took 34% of the CPU time. Encoding took 11%, numbering and ids 10%, the sync 7%, and sending a message and reading its answer 7%. Those last four cannot be left out, and come to about 5 µs an event. JSON adds about 3. The rest has no large part. The same code saves an event with an id in about 1.2 µs when it runs without pause, so much of the cost is probably cold caches.

The producer's `BenchmarkAppend` with batches of 1,000 showed no loss against 0.3.0: 1.96 million events a second for both, and 0.87 against 0.86 million with ids. That was one run each, by wall time, which would hide a small loss.

## What each change gains

Each row compares the final code with that one change taken out.

| Change | Without | With |
| --- | --- | --- |
| The agent keeps to one core until it is busy | 0.114% idle; 18.8 µs over HTTP | 0.087%; 16.5 µs |
| The upkeep and the review of certificates share a wake | 0.117% idle | 0.087% |
| Files are looked at only after their directory changes | 0.108% idle | 0.087% |
| One goroutine writes successive commits | 17.7 µs over HTTP; 14.3 from Go | 16.5; 14.6 |
| A commit does not wake a shipper that waits for its pace | 200 simulated hosts, appending every 40 ms | 3 to 4% less |
| `TimedID` avoids `fmt` | 1.7% of simulated hosts' profile | 0.5% |
| Events that wait for a grant are read once a second | A read at each wake | Not timed |

A collection is the sign that the load has risen, so an idle agent needs no timer to fit its cores. A burst of 600,000 events into an idle agent took 1.6 to 2.8 s, against 2.2 to 3.1 s before.

## Simulated hosts gained nothing

200 hosts of `big-cell`'s kind cost 35 to 37 µs an event, both before and after. Nearly idle, they cost the same or up to 3% more. They share a few processes that are always awake, and they commit on the caller's goroutine, so most of the changes do not reach them. Their profile is flat: system calls 16%, the scheduler 12%, `AppendCall` 11%, encoding 8%, reading for the shipper 6% and upkeep 5%.

## What was not kept

- **Fewer idle writes.** A block trace shows two writes of 4 KiB for each mark: the page, and the inode, on an ext4 with no journal. One page a second is 0.35 GB a day already. Marking less often would put the floor further than 1.5 s ahead after a crash, and make a host's last sign of life coarser. Both are promises, so the mark stays as it is.
- **Shipping from the open segment's descriptor** would spare an open and a close, about 2% by the profile. It was built, and three tests of unreadable sectors then failed, so it was taken out.
- **No `statx` before a commit** would gain 2%. That look is what keeps an append from being confirmed into a deleted file.
