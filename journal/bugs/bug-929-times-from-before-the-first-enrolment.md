# Bug 929: an unchecked clock misplaced a caller's time

Only the simulation showed it. These seeds fail at commit fa90e907.

| Test and seed | What happened | Cause |
| --- | --- | --- |
| `TestP7AndP9` 23200229 | True times were billed 0.29 s early, with no mark. | An unchecked wall clock stepped back 0.29 s. Late times from before the step were put on the later clock, though both clocks proved right. |
| `TestBoots` 23000080 | A true time was shifted by 0.17 s. | The same, by way of a lost boot's spell that was an hour slow. |
| `TestP7AndP9` 24000030 | A true time was billed 0.25 s late, with no mark. | After a step back, the journal moved the event up to its sandbox's previous event. A checked clock did that too. |
| `TestBoots` 23000396 | A time was billed an hour early. | A boot lost power before it saved a spell, so its slow clock was never shifted, and counted as right. |

## The fix

**A clock that proves nearly right keeps its readings.** That already held for checked clocks and for stamps. An append now leaves a correction of up to `--max-skew` to the shift, which happens only if the spell proves wrong. A shift leaves a time alone if another clock gave it and that clock was within the skew. Dropping the small correction at the append would have been simpler, but would misplace the event when both clocks are wrong.

**Any correction of a bare time by up to `--max-skew` is marked.** The rule in `unsure.go` asked only whether some clock disagreed by over the skew. Now the journal's own small moves count too, whichever mechanism made them. The move that keeps a sandbox in order stays, since a wake before its hibernate loses a whole run, and the same two appends can mean either order.

**A boot that nothing dates places no time.** Its clocks were deleted if the host had yet to enrol, and counted as right if it just had. Both now go to a list of undated clocks, and a late time that one of them can have given is marked.

## The checker

`checkSmallMove` is new: every true bare time, on any host, must be billed exactly or be marked, where the other checks allow several seconds. It also found a wall clock that was slow by less than the skew, so that a nearly right time counted as a future one and was moved back. That is marked now. The same happens on a paused host that has yet to learn of its pause, and in a lost boot whose slow clock seems right. Nothing tells those from a caller whose time is really ahead. That is a stated limit, and the check excuses it as the other checks do. `TestP7AndP9` now accepts a moved time only if it is marked, equals the time of an earlier append of its sandbox, and the host's clock stepped back across both times.

Tests: `TestP9ASmallStepOfAnUncheckedClockMovesNoTrueTime`, `TestP9ABareTimeThatIsKeptInOrderIsMarked` and `TestP9ATimeFromABootThatNothingDatesIsMarked`.
