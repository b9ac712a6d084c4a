# 1885: A second reading of numbered blocks and of blackouts

## Numbered blocks on real processes

Hosts appended events with long names, many labels and meters, late times and reused names. Every field was compared with what readers got, and every sum of meters with the bills. No event was misread.

| Runs | Also compared |
| --- | --- |
| Kills of replicas, agents, biller and archiver; wiped and damaged replicas; a restore from the archive | Reads between random cursors, with and without filters; `--explain --meters-from`; a second biller and `examples/biller` |
| A definition damaged on every replica, or on the only survivor, and then `cell recover --bills` | The archive's check |
| `--retain 24s` in a store of 1 GiB, which then filled and drained across a failover | Ranges and windows at the edge of retention, which were whole or refused |
| An adoption, a fork, a reimaged host's retries, and `--lost-cell` | |
| Upgrades of a loaded cell of 0.5.0 with packed segments, and with volumes, with failovers at each step | Searches across both kinds of file |

Two loads tested far less than they seemed to:

- The black-box check's hosts have grants, and its windows last 2 s. Such a host numbers nothing in a window's last 3 s, so one run had 5 numbered blocks among 10,447. The scenarios named `numbered` have no grants, and about a quarter of their blocks are numbered.
- A host with over 48 layouts fills each generation at once, and sends ordinary blocks for the rest of its time.

So count the numbered blocks in a run's log before trusting it.

## Blackouts

Five replicas and their hosts rebooted, and one replica stayed off. It had the right time, and the other four were an hour fast. [Bug 3021](bugs/bug-3021-power-returns-without-a-replica.md) lets those four go on after 30 s.

| Besides | Result |
| --- | --- |
| The fifth was heard for a few seconds at first | No window closed early, also after restarts. |
| The fifth came after 40 s, before any host, and stayed | No window closed early. |
| One host was right, and another was an hour fast | No window closed early. While the right one was down, the other's event landed an hour late. |
| Every host was an hour fast | Windows closed an hour early. |
| The same, and the fifth came after 40 s and fell silent again | Windows closed an hour early, once it was silent. |

The last three are what a cell of three does when all of its clocks are wrong alike, and [the limits](../docs/reference/limits.md#times-that-no-clock-has-kept) state them. Once the four have kept a wrong time, correcting their clocks is not enough: the cell needs `cell accept-clocks`, as one of three does.
