# The parts of intake

**Problem.** `intake` had 6,200 lines, and its `Core` had 145 methods. Any of them could change any session, so the rules for
pacing could not be rebuilt without reading the rules for forks and recoveries too.

## What came out

| Package | Lines | Its own state | What it asks of the leader |
| --- | --- | --- | --- |
| `intake` | 2,824 | Sessions, queues, requests, room and rivals | |
| `enrol` | 1,296 | Rotas and known repeats | Four calls about sessions, and two about an owner |
| `recovery` | 1,150 | The progress of a salvage | Three calls |
| `flow` | 744 | Pace, rest, credit, throttle and fan-out | Two functions in each round of grants |
| `stall` | 713 | Refusals | Six calls, which only read |
| `checked` | 341 | None | Nothing |
| `draft` | 294 | The recaps that are due | Nothing |

`draft` and `checked` were not in the plan. Enrolment and salvage both change the head ledger and the entry together, and salvage
checks and narrows batches. Without packages below them, each would have needed an interface of a dozen calls back into `intake`.

`flow` does not import `intake` or `consensus`. An account is generic over the session's type, and holds its own copy of the three
facts by which accounts are sorted. So a round of grants makes no call through an interface for a comparison. A `Pulse` gives its
deadlines as times, `HeartbeatAt` and `SilentAt`, which a queue of deadlines can use as they are.

A leader's memory was called its `tenure`, which is also the biller's word for the period in which it bills a cell. It is now its term.

## What stayed

- **The visit to every session.** `Core.tick` also lifts bounds, watches hold-ups, reminds rivals and counts who is present. Those
  read queues and ledgers, so they are not flow control. A queue of deadlines must find another trigger for each.
- **Room and the horizon.** They decide from a session's queue and the head ledger, and `flow` gets only the answer.
- **Rivals.** The comparison sits between two checks of one batch, and marks other sessions.
- **The tests.** They drive a whole `Core`, so they stay in `intake`. Only those of the throttle and the fan moved.

## How we know that nothing changed

Each step ran 24 seeds of each of the simulation's five suites, beside the commit that it was based on. The stories and the traces had
to be equal. A build overlay added to the trace every message to a host or a replica and, at every 37th poll, the answers of
`Watermark`, `Hosts` and `Load`. The first comparison failed for a step that only renamed a type: protobuf's text format varies its spaces
from one binary to the next, on purpose. The comparison now leaves out spaces.

On `peak` for 15 s, in six alternating pairs on four busy cores, the replicas used 19.8 to 22.5 CPU-s a million events before this split
and [that of consensus](343-the-parts-of-consensus.md), and 20.3 to 22.7 after. The medians were 21.0 and 21.4. The runs are too
noisy to show a change of a few percent.
