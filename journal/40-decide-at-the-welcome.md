# Forks, damage and fences are decided in one place

A host can learn at any moment that it was fenced, that its checksum differs from the store's, or that a
record is unreadable. Handling each where it is noticed means handling it with batches in flight and a
commit under way. We chose that anything unusual just ends the connection. The next welcome comes with a
standing that covers everything the store accepted, the writer is held still, and one function compares
the two. It costs a reconnection for each rare event.

First enrolment, rejoining, fork recovery and salvage also became one operation: sync a request with a new
journal id and the ranges of events to carry over, enrol it, copy those events, and switch by replacing
one file. The other option was to map the new epoch's numbers onto the old segments. Copying takes time
and space, but carried events may have to be moved up to the new floor anyway, and every epoch stays a
plain log from 1.

## Two rules that the design lacked

Both came from working through what two returning copies could do.

- **A branch that is still landing.** Copy A branches and has landed half of the events that it shares
  with B. B's search sees only that half, and would land the rest again. So B waits until A's branch
  differs from it, has left, or has landed all that it carried.
- **A matching checksum is not enough.** A damaged journal salvages the events after its gap under a new
  epoch. An intact copy then matches the old epoch perfectly, and would land those events a second time.
  So a host stops at any seq where a branch begins, and searches before it goes on.

Taking out either rule fails a test in `internal/agent/shipper`.

## A wrong guess

We first had B infer that A was done once A's bound passed the time of B's next event. Seed 810 of 4,000
never finished: B waited for a healthy, empty branch. That rule waits as long as the event's time is
ahead, and a stamp made with no good clock can be a year ahead. Now a branch holds its bound at its
enrolment floor until all that it carried has been sent, so any higher bound means done. It is also less
code. 3,000 seeds of each random test then passed.
