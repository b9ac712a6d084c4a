# Bug 895: four ways in which a wrong clock billed a wrong time with no mark

About one seed in 500 of `TestP11` failed P9. None of the four causes needs `--ack landed`. That suite only has more epochs and recoveries than the others.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 2100629, 2100963 and 2102747 at 268eff21 | A recovered cell is sent an earlier epoch through a view of the journal. The view had neither the level nor the record of clocks, so an event lost the mark `guessed` that shipping had given it. | The journal itself judges the events that its views read. |
| 2100284 and 2102229 at 268eff21, 700938 at 0624d504 | A cell clock that was an hour ahead had a host's clock recorded as an hour slow, and raised the floor too. Once the cell was right, a caller's time was still corrected by that hour. The cap on future times went by the floor, so the event was billed in the future. | A correction that puts a past reading in the future is refuted. The event is billed at its append, lands at the floor, and is marked. |
| 701854 at 0624d504 | A spell whose record was lost claims holds by their times alone. It claimed a later hold, whose own clock had proved right, and shifted it by 16 s. | A finished spell of that kind shifts only a hold whose time is in the future. Either outcome is marked. |
| 700678 at 0624d504 | An unchecked clock began below the floor, so its first stamps were put at the floor. Its shift then came to exactly zero, which places no event again. Its later stamps kept their readings, and the time between them was billed wrongly. | Such a spell is shifted by a microsecond, which gives every event its own reading back. |

Each has a scripted test that fails without its fix: `TestP9AnEventKeepsItsMarkWhenAnEarlierEpochIsSentAgain`, and the three in `overcorrected_test.go`. All eight seeds pass at their commits with the fixes applied.

In the last case the durations are now right, but the whole boot is still dated by the wrong clock, 7 s early, so its events are marked.

## Two failures of P7 that are a documented limit

Seed 2100358 of `TestP11` at 268eff21 and seed 2173 of `TestLevels` at f63f8313 land a billed event again. In both, the survivor lacks the first copy, and another journal of the host had saved a retry. The retry lands moved out of a closed window, with its own time as `reported_time`, which is what the biller lists as `maybe_billed` if the event has meters. The checker has no excuse for this limit, so such seeds still fail.
