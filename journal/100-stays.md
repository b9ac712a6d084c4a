# Billing stays

The stream was exact and the bills were not. Of 400 hard lifecycles on real agents, the first rules billed 149 wrongly: a migration charged the old host's whole lease, a claim with no lease stopped after an hour, and a renew that lost a race with its reap cost a lease.

| Option | Result |
| --- | --- |
| Patch the rules case by case | Four patches made a new fault: a migration within a second of the claim was billed 0.7 s of 10,800 |
| Stays, cut only by a take or by a stop that ends no stay | A second generator broke it: a repeated claim was billed an hour, and a zombie's reap a day |
| Stays with proven and guessed time, cut by any stop but the old owner's | Under 200 ms of skew, 0.7% of hard lifecycles wrong against 65%. On a set written to break it, with crashes and lapses, 16% against 49% |

The third won. We wrote it twice: `naive` on whole histories, and `rules` on steps. Their 42 worked examples are tests of both.

## What checking against true time changed

Two checkers that know what really ran each found what the examples had not. All 42 still hold.

| Fault | Change |
| --- | --- |
| A short wake with no terms took its size from the next life's claim | A stay hears nothing placed after its own stop |
| A sandbox that came back to a cell took that cell's stale size | A take that crosses hears every cell |
| An old hibernate in one cell kept a later adopt there from cutting another | It exempts a take only until one has crossed |
| After an aborted migration, the second of slack voided the whole next stay: 12 s billed as 5.4, and 50 of 756 well-behaved sandboxes too low | An adopt within the lease proves the time before it |
| A retried hibernate that landed after its wake voided the wake | The same proof wins over that |

The first three were 0.3% of the simulator's stories; 200,000 then had none wrong. We did not let a host's own repeated claim prove time too, though it mended more of the 756. The same events are also a zombie's renew and a reused name, and in doubt we charge less.
