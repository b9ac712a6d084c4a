# Which cell answered, and where it is

Agents, streams and calls each kept a list of addresses that only grew, and believed whoever answered.
With one address of cell a among cell b's, a new biller billed a twice and b never in a quarter to a half
of its starts. Every manifest matched, since they came from a too. A machine that moved between cells
handed out the other cell's members, and no host found its leader again. A stream knew only the members
of its first frame, and an agent forgot them all at a restart.

`sys/roster` is now the one list. It is pure, so the shipper core holds one.

## Choosing the cell

| Rule | Verdict |
| --- | --- |
| The first answer | A stray is as quick as any other. The client would be consistent, and wrong one time in three. |
| Refuse any disagreement | One moved machine would stop every biller at its next start. |
| Wait for a majority of the addresses | Breaks "one that is up is enough", as after two replacements. |
| A majority, or else the only cell that answers once all have been tried; a split is refused | Chosen. |

A member vouches for the other addresses that it lists, so the usual case takes one answer, and a frozen
replica costs nothing. Failures from before the first answer are tried again, or the end of an outage
would hand the choice to whoever came back first. What remains: if only a stray is up when a client with no
history starts, nothing tells it from the last survivor of the list. A journal and a billing database both
keep their cell's id, so this touches only their first start. Bug 2428 has since narrowed that.

Checking replies would be too late for `declare-lost` or a registration, so the request names the cell and
another cell's replica does nothing. Frames already had the id, and the read protocol keeps its version.
A new journal with several addresses asks before it enrols, which costs at most one more connection.

## Taking turns

Behind a NAT, the leader's advertised address leads nowhere. The old rotation went on from the hint, so it
circled between the first address and the advertised ones. We thought of learning which addresses are the
same replica. Fair turns need no such table: a hint is one step aside, and the address that has rested
longest is next.

Our first version (c7675de) cleared all turns when a host's own outage seemed over. Three dead advertised
addresses in a row look just like that, and the last given address starved. The tests with three replicas
passed. Once a sixth of the simulation's agents were behind a NAT, 11 of 335 seeds failed. The rests are
now shortened and their order kept, and 3,000 seeds passed.

The dialer had a second back-off, of up to eight handshakes, that the simulation could not see. It is now
part of the core's one random wait, with the same mean. We did not measure a crowded failover again.

## Remembering

The agent keeps the members in `replicas`, and uses the file only with the same cell and the same `--store`.
Otherwise a copy of a journal that is pointed at a test cell would ship to production, and a wrong `--store`
would work until the day that it mattered. An adopter does not use it.
