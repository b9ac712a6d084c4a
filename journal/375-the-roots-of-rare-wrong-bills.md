# The roots of rare wrong bills

Two rounds of patches had not lowered the rate of [bug 691](bugs/bug-691-more-rare-tracker-histories.md). Before this change, 19 of 66,000 fresh seeds were misbilled. The first 12 of those, and the 9 pinned seeds that still failed, were sorted by reading their events.

| Seeds | Root | Now |
| --- | --- | --- |
| 8 | An old change that was given again was recognized by its time, which a wrong clock can make recent. | The list keeps a sum of the take that began each run. Under a wrong clock, the order of saving decides. A resize revives a run only once the journal calls it new. |
| 5 | A start got a doubt only if the tracker knew of an open run. | A doubt changes no bill if there is no such run, so it is spared only where the tracker is sure. |
| 5 | Breaks were crossed, and answers dropped, by queued changes that then proved to be old or incomplete. | Breaks and answers wait for the journal's answer. `crossMissed`, which repaired afterwards, is gone. |
| 2 | The fleet's excuse for an image was dated by another host's image. | The time is kept for each host. |
| 1 | Two wrong clocks were under 100 ms apart. | A limit |

Later rounds found rarer causes. A restored journal did not know that its original's clock had been wrong, which the changes' uptimes now show. A prompt take discarded resizes that waited for an earlier take. A power cut's sign could be dated before a saved `missing` note.

## Result

Of the 50,000 seeds from 2000000, one fails: [bug 791](bugs/bug-791-a-resize-without-its-start.md). In the 272,000 seeds of the rounds before, 8 met [limits](../docs/reference/limits.md#times-in-a-trackers-history) for which the fleet has no excuse, so about one fresh seed in 35,000 still fails. No excuse was added. `TestTheRarestLimitsCostWhatTheManualSays` keeps an example of each.

The tracker did not get smaller. With 100,000 sandboxes, two kills and two takeovers with no history, the agent's peak was 56 MiB.

## What failed

- **Skipping a break if the daemon has said no by the time of the journal's answer.** It broke about 30 of 16,000 seeds, since `Alive` also says no before a dated stop is heard of.
- **A doubt before every start under a wrong clock.** With no uptime, a run lost 21 s, probably because the journal dated the doubt by another clock than the start.
- **Tying an answer to the old stop that hid it.** A real stop behind that one in the queue was then followed by a renew.
