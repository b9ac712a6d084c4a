# 1781: Labels, and rescuing a zone

## Labels

A stall named a host, and an operator had to find its machine. A dead host cannot be asked, so `agent --label` goes in the hello, and the ledger keeps it with the epoch's names, from level 3. An agent's hello replaces the labels, even with none, since a disk can move. An adopter's leaves them alone. A departed epoch's row has none, as those rows are kept for ever.

The rescuer's program runs as root and gets the labels, so a value has no character that a shell or a terminal acts on, and cannot look like a flag.

## A zone

Three things kept the rescuer from coping with a third of a cell.

| Found | Change |
| --- | --- |
| It stood down with over 100 hosts away. Raising `--max-away` gave up the guard against a partition. | With `--zone-label`, the worst zone does not count, while most hosts are up. It is off by default: a zone that is cut off looks the same, and adding a label must not allow thousands of machines to be switched off. |
| It began attempts only after a survey, so 8 a second at most: over ten minutes for 5,000. | An attempt that ends makes way for the next. |
| Each attempt asks twice about its host. Each question copied every producer on the leader's loop, and then sorted them. | Only the producers that a question wants are copied. |

`BenchmarkZone` rescues 5,000 real journals beside 8,000 light hosts, 64 at once, with a program that answers at once. The cell, the hosts and the rescuer share one process, on three cores of a busy machine. Each was run once.

| Build | Time, with a wait of 4 s | Spent on the leader's loop in listing hosts |
| --- | --- | --- |
| With the first two changes | 95 s | 27 s |
| With all three | 53 s | 8 s |

So the operator's program is now the limit. At 30 s each, 5,000 need `--at-once 500` to end in five minutes.
