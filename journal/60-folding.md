# Folding events without changing the answer

The five billing rules are defined on sorted events, and the mass return has 972 million of them to bill in 2 GiB. So the biller folds, and a naive biller that sorts everything says whether the fold is right. The two agree on 30,000 generated histories, with random restarts and landing orders (`go test ./internal/biller/billing -seeds 30000`).

## What is kept

A sandbox's events from one producer become steps of 40 bytes: an event, the like renews after it, and the hibernate or reap that ends them. Summing time per host as events arrive would be smaller still, but rule 4 charges an instant once across hosts, and nobody knows until the window is sealed whether a second host will claim the same sandbox.

Two things made the first fold differ from the rules. Each fix was then taken out again, to see that the comparison notices; the seeds are those of that day's generator.

| Problem | Choice | First failing seed without it |
| --- | --- | --- |
| Times do not rise in journal order. An event of window 1 that follows one of window 2 has one place when window 1 is billed and another when window 2 is. | A close plays such a straggler on a copy. Only the steps before the first of a later window enter the lasting history. | 14 |
| Another epoch of the host lands an event in the middle of a run of renews, or the lease was shorter than the fold assumed. | The close detects it, and the window is read again with that host's renews kept one by one. Keeping all renews always would take 6.5 GB for one hour of the mass return. | 16 |

A third took longer to get right: see [sizes behind a closed window](62-sizes-behind-a-closed-window.md).

## Cost

On 32 shared cores with a load average near 60, one core folded 16.2 million backlog events in 218 ms, or 13 ns each (`go test ./internal/biller -run '^$' -bench /backlog -cpu 1`). Putting the stop inside its step, and a small track's memory inside the track, cut that benchmark's CPU by 5 to 13%, generator included; the machine was too busy for wall times to say more.

The wrong guess was that steps would fill the heap. In a profile of a two-hour return they took 103 MB, sandboxes 149 MB, and decoded pages 680 MB: the queue was limited by pages, and one page can hold many full blocks. It is now limited by events too.

With `span: 6h` and 20 s of live load, one run of workloads/mass-return.yaml on that machine (journals on tmpfs) billed 972 million events in 14.8 s and closed the first hour in 2.95 s. A plain reader took 9.9 s. The biller peaked at 1,789 MiB, which is the collector's limit and not its live data.
