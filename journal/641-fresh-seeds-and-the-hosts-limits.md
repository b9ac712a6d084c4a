# Fresh seeds, and the limits of a host's journal

About 2,750 fresh seeds of the simulator ran on the first fixes of 0.5.0, spread over seven tests. One failed.

In seed 31000085 of `TestP10`, a start read a clock that was 25 s fast, and died in a write whose failure `Open` ignores. A later time matched that clock, was corrected by it, and was marked `guessed`, as promised. The checker had no record of the clock, since it noted only starts that failed or went on. It now notes such a start too.

Seed 7223117 of `TestP1ToP8`, and seeds 15910078 and 15910081 of `TestP10Bills`, had been left failing. They pass, but a seed's story changes with the code, so that does not show their faults to be gone.

These limits were read again, and stay:

- **Level 1 has no mark.** No field of its events can say that a time is guessed. `cell upgrade` ends that.
- **A pause of a cut-off host.** When it is found, nothing says which stamps came after it. They are not marked, and no fix has been tried.
- **A retry whose id is gone everywhere** looks like a new event. It lands, and [is marked](bugs/bug-2358-a-retry-ships-after-the-log-expired.md) if the journal knows of the gap.
