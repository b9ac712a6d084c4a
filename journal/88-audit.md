# Checking from outside

## The problem

The simulators and the unit tests were written with the code in view, and share its packages. A rule that was misread once could be misread in both. So the audit was written from the design and the docs alone, against the shipped binary with TLS on.

## Choices

- **Record, then check.** A recorder needs only flags and a local file, so it can run where something else causes the faults. A failure that depends on timing can be studied afterwards from the record.
- **Cuts by caller.** Clients follow the leader's advertised address, so a proxy for each host would be bypassed. There is one proxy for each replica, and it asks the kernel which process is calling. That lets the recorders still reach a replica that is cut off from its peers.
- **Senseless traffic.** Events follow no lifecycle, hosts share sandboxes, and a quarter of the events carry their own time, up to an hour off. The billing finding below needed all three.
- **Forged records.** The test changes a real record once for each rule, and requires that rule to fail.

## What it found

No run showed a saved event missing from an intact disk, a reordering, a skipped row or a watermark going back. Most findings needed two faults together.

| Finding | Seen in | Outcome |
| --- | --- | --- |
| After `cell recover` over a fork, the cell never served again. The fork search needed reads, reads waited for the watermark, and the watermark waited for the search. | `recover-fork`, 3 of the first 4 runs | Fixed |
| An event landed twice when its `id` was retried after a restart, 11 s and 82 events later. A spent `--max-bytes` had deleted the id with its segment. | By hand, while writing `full` | Fixed |
| Sizes were billed against rule 4 when a new epoch placed an event behind its own host's renew in a closed window. | `storm`, 5 of 298 rows in the first run | Fixed |
| An event stamped a second ahead was lost in a window that began after the declaration, and so carried no loss. | `storm`, one event | Fixed |
| When a clone won the old epoch, `host retire` waited for ever and the cell stalled. | `recover-fork`, on the first run after the change that caused it | Fixed |
| An agent that refused every append for lack of room said that it was ready. | `full` | Fixed |
| A loss that is declared again after `cell recover` changes sealed manifests. | `recover-loss` | The promise was narrowed: the survivor never saw the first declaration. |
| A live hold was moved during fork recovery. | `storm`, one event | The promise was narrowed: a new epoch cannot start below the watermark. |

For the last two the checker was narrowed to match, and only for recovered cells and forked hosts.

## Wrong guesses

- The wrong sizes looked like a departure from rule 4 that the manual then admitted. Tracing one sandbox by hand showed a second case, which it did not.
- A `host retire` that timed out was taken for a stuck epoch. In a storm it was only a cell without a leader.
- The proxy first read all of `/proc/net/tcp` for each connection, and kept it while waiting for a lock that all traffic needed. Slow traffic caused redials, and redials slowed it more, until one run took 57 GB. It now asks for the one socket, outside the lock.
