# The parts of consensus

**Problem.** `consensus` had 6,200 lines, and its `Core` had 230 methods. Scrubbing, anchors and retention shared one namespace with
votes and commits, and could change them.

## What came out

| Package | Lines | Its own state | What it asks of the replica |
| --- | --- | --- | --- |
| `consensus` | 4,353 | Raft, the write, peers, members, the gate and lives | |
| `upkeep` | 1,132 | Checkpoints, damage, anchors and free space | A view, and five other calls |
| `datadir` | 1,055 | The lock, the log and the witness | Nothing |
| `givenup` | 431 | A recovery's note and parts | The same view |
| `record` | 106 | None | Nothing |
| `chore` | 62 | None | The time, and starting a job |

`datadir` had to come first: upkeep reads and writes checkpoints, which hold a membership and a position. Callers now name what
they save, and only `datadir` knows the files' names and copies.

The plan had `upkeep` return its next job from a view. But a job's end changes upkeep's state, and a scrub's end may start a repair. So
`upkeep` starts its own chores, and reads a fresh view when each ends.

The first version copied `MaxBytes` into the `Keeper`. Two tests lower that limit on a running replica, and failed. The limit is now read
from the view. The simulation never changes the limit, so it could not have shown this.

The steps were compared as [those of intake](342-the-parts-of-intake.md) were.

## What stayed

- **Beginning a life.** `recover` and `beginLife` read most of the replica, and then replace its state, gate, roster and peers in one
  restart. The order of their disk writes is what makes a crash safe. Behind an interface, that would be twenty calls used once each.
  What could leave has left: the order of lives is in `datadir`, the choice of the last entry in `upkeep`, and the copying aside in `givenup`.
- **The booleans of the replica's mode.** They overlap: a replica can be behind the gate, fetching and starting over at once. One state
  would have to order them, which is a change of behaviour.
- **Seven fields of `upkeep` are exported**: two timers, two flags, the scrub's position, the anchors and the fallback. Tests of a whole
  cell hold a chore back or look at an anchor through them.
