# Collectors for pods and cgroups

Every adopter had to write a daemon before the first bill. A first one, written as a new user would, billed 9.7 s as 14.9 after a crash.
The two collectors are such daemons, written once. A source writes in a *book*. The book is saved, and only then sent to a tracker in the agent.

## A second binary

`plimsoll --version`, with each set of libraries linked in, on a shared machine:

| Libraries | Binary | Peak memory | Time in `init` |
| --- | --- | --- | --- |
| None | 84 MB | 31 MiB | 10 ms |
| client-go's REST client with the core types, and the cgroup library | 96 MB | 37 MiB | 17 ms |
| The same, with the typed core client and informers | 119 MB | 44 MiB | 22 ms |

The agent has 64 MiB in all, so the collectors are in `plimsoll-collect` (49 MB, 23 MiB), and `plimsoll collect` becomes that program.
The typed client imports 56 packages of API types through its scheme. The REST client needs one, and three requests are all that we make.

## Decisions

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What follows a failed request? | The whole history is given again. It is the only way back, so every fault tests it. | The queues of the Python client, which are several hundred lines |
| How is the book saved? | Whole, in gzip for its checksum | A log of changes, which needs compaction and a rule for torn tails |
| How does a restart of the collector miss no pod? | It lists, replays the watch from its saved version up to that list, and then applies the list. | An informer, which starts from a list. It misses each pod that was deleted meanwhile, and the time of each resize. |
| Are pods renewed while the API server is away? | No. A later renew or dated end in the same boot charges the gap. | Renewing, which overcharges a pod that vanishes |
| What ends a run that has no date? | A new tracker that is not told of it, so the bill lists the doubt | A `missing` answer, which leaves the sandbox in the agent's table |
| What is a cgroup's sandbox called? | Its name, and a hash of the boot and the inode | The bare name. Two hosts with `acme/web` would be billed as one sandbox that moves. |
| What is a meter's id? | The reading at which it begins, so the journal refuses the repeat from a restored book | A random id |
| How are a cgroup's times found? | inotify, with a scan in each period behind it | A scan each second, which would take about 8% of a core |
| A sandbox with no size? | The size `unsized` | A tracker refuses a take with no size, and a made-up millicore would be billed. |

## What Kubernetes records

Read in the kubelet's status manager, containerd's `restart.go`, and the manual's page on resizing.

- `TerminatePod` gives a container that it cannot find the reason `ContainerStatusUnknown` and no times. Evicted pods often end so. The conditions' times are the kubelet's own, so they hold even if the API server was away.
- After a reboot, containerd dates a dead container's exit at its own restart. That time must not be charged, and the tracker's rule for reboots sees to it.
- The spec has the size that is asked for, and `status.containerStatuses[].resources` the size in force. Nothing dates a resize but the status's entry in `managedFields`.
- The kernel tells of a change to `cgroup.events` only while that file's inode is cached, so the file itself is watched.

No kubelet and no real cgroup was run. The tests write statuses to a real API server, and cgroups' files to a directory.

## Cost

With 1,000 sandboxes, of which one is replaced each second, on a shared virtual machine. `MEASURE=60s go test -v -run Thousand` in `cmd/plimsoll-collect` and `internal/testing/e2e/kubetest` repeats it.

| Step | Cgroups | Pods |
| --- | --- | --- |
| At first | 4.6% of a core, 39 MiB | 1.7%, 44 MiB |
| No notice for the other files of a sandbox's directory | 2.2% | |
| 3 ms between saves for each sandbox, in place of a second | 1.5%, 39 MiB | 0.8%, 45 MiB |
| `GOMAXPROCS=1`, not kept | 1.4% | |

The first step looked like a fault of the test, whose writes to `cpu.stat` sent notices as the kernel's do not. But `memory.events` does send them, up to 100 a second for a cgroup at its limit.

## What the seeded tests found

- A pod that restarted and was evicted in one second, while the API server was away, was billed until the server's return. A condition's time had to be after the last start, and it was equal.
- A cgroup that died unseen, with its take still unconfirmed, was charged until a later reboot, since a tracker takes an open run in a history to have lasted that long. Such a run now ends when it was last seen.
- After the loss of a book, a pod that had restarted got a second start, which made the seconds before it free. A pod's start now has a fixed id.
- The checker at first allowed no charge after a cgroup's last end. That is wrong in the last lease before a reboot, which is one of the tracker's stated limits, and it now excuses that alone.
- Two planted bugs were missed at first. One needed a test of its own, and the other an exact sum of the meters and longer outages of the agent.
- The chart's new story took four volumes from a pool that the other stories used up exactly, so two of those hung. The pool is larger now.
