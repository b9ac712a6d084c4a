# 100,000 sandboxes in an agent of 64 MiB

## The problem

`TestATrackerOf100000SandboxesFitsInTheAgent` gives a real agent a whole history, renews it, lets another daemon take over, kills the agent, replaces 40,000 sandboxes and fills the tracker. Names are 46 bytes. At first the peak was 74 MiB, and 89 when full.

A heap profile showed 29.5 MB live: 17.5 in the tracker's table, 5 in the journal's list, 3.7 in retry ids and 1.4 in recent changes. The runtime added 15, and the program's mapped pages 22. The collector ran 60 times a second.

## What was tried

Peaks in MiB, on four cores of a busy machine. Each row keeps the changes above it, but for the first.

| Change | 100,000 sandboxes | Full |
| --- | --- | --- |
| None | 70 to 74 | 81 to 89 |
| Give back the program's pages each second, alone. Most come straight back. | 68 | 81 |
| Pack idle sandboxes into buckets of bytes (`tracker/cold.go`): 82 bytes each, from 175. The limit goes from 24 MiB to 11 for as many sandboxes. | 58 steady, 67 once | 65 |
| Count the heap's gaps in the memory limit. Collections fell from 170 a second to about 40, and renews doubled. | 56 steady, 65 once | 61 |
| Encode the journal's list into one array. Its save was the one spike: 16 MB of buffers. The limit becomes 10.5 MiB. | 60 | 60 |
| The test gains the replaced sandboxes, which bring ids, stopped sandboxes and recent changes | 61 | 66 |
| Batches of 500, and the program's pages given back four times a second while over 24 MB are live. The two were not measured apart. | 56 to 58 | 58 |

The last gain is partly in pages that the page cache keeps anyway.

Shrinking the sandbox's struct would have saved about 4 MB of the 8 that were needed. A map of packed strings would have saved 5, and left the collector 100,000 objects to scan.

## What packing costs

A renew unpacks its sandbox and packs it again. Packing happens only when nothing is queued, so no statement can point to a packed sandbox. A Go daemon's tracker has a schedule that points to all of them, and never packs. `TestPackingChangesNoEvent` compares a Core that packs at every chance with one that never does.

## Figures

| With 100,000 sandboxes and a lease of 30 s | |
| --- | --- |
| Starting, or resuming after the agent's restart. New changes wait meanwhile. | 6 s |
| Steady renews, 10,000 a second | 0.15 of a core in the agent, 0.1 in the Python client |
| The most renews a second from one client | 80,000; 27,000 to 50,000 in a full tracker, where the collector works hard |
| `record` from 8 Python threads meanwhile | 4.5 ms at the median, 44 ms at the 99th percentile |

With the agent killed three times under that load, all 108 tenants' time and meters were billed exactly.

## What is left

- The filters of retry ids can grow to 12 MiB, at about ten million ids within `--max-late`. A large tracker on top of that would pass 64 MiB. This was not measured.
- After a suspension, every sandbox is unpacked at once for its sign. So it is at the first start after release 0.3, if the list had dropped sandboxes. That takes about 25 MB for a moment, by estimate.
