# What fresh seeds of the simulation found

Six of 6,750 seeds that nobody had run before failed. Seeds do not carry over between commits, so each cause was traced and then tried on the source of release 0.3.0.

| Seeds | Cause | In 0.3.0 | Outcome |
| --- | --- | --- | --- |
| 3 | [Bug 750](bugs/bug-750-an-unchecked-sign-of-life-was-a-floor.md) | No | Fixed |
| 1 | [Bug 751](bugs/bug-751-five-owners-displaced-each-other.md) | Yes | Fixed |
| 1 | [Bug 752](bugs/bug-752-a-right-clock-that-only-a-daemon-read.md) | No uptimes | Open |
| 1 | The checker | Yes | Replaced |

## The retry that seemed to be a double

A copy of a journal was paused for 2.6 s, and the leader ended its session. Its first step after the pause was to save a retry of an event that another copy had landed meanwhile. Its shipper still said that it was connected, so the checker demanded a duplicate.

The copy had heard nothing since before the pause. It was cut off, and a journal that is cut off must save, since the retry looks like any new event. The promise is that the retry lands once, and with the checker corrected the seed shows that it does.

The checker already treated a frozen machine in this way. It now does so for a paused process, only if the leader has closed the session and the silence is longer than the shipper would bear while running. The retry is still sent, and the history still fails an event that lands twice.

## Choices for bug 750

- **Ignore a sign of life that is in the future.** This would pass the three seeds, whose outages are short. After an outage longer than the clock's error, the sign is in the past and still wrong.
- **Save a spell for a new journal's first clock.** The mark and the spells are two files, so a crash between them would leave the same state.
- **Ask the walls.** They record which clocks were checked, and no format changes. This was built.
