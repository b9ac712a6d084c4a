# A second reading of changed tests

Several tests and checkers were changed after they failed. Each change was read against the manual, to see whether the old rule was wrong and whether the new rule could be stricter. None was found to hide a fault in the product.

## The black-box check

These are [the six replaced rules](520-the-black-box-check-in-the-repository.md#rules-that-failed-and-were-wrong). Each old rule was wrong. The new rules were only read, and are unchanged, since no record was left to judge a change on.

| Rule | As strict as it could be? |
| --- | --- |
| `guessed` after a small step back | No. It excuses the seconds after the step, which suits a fast clock that is set right. A right clock that becomes slow repeats the seconds before the step, so there the rule excuses the wrong times and can fail a sound run. |
| Windows and rows that repeat after a failover | For windows, yes. `--after-commit` may repeat any unchanged row in one reading, even of a window that was not lost. The manual allows that. |
| An event with `boot` needs level 2 | Yes. |
| An agent's flags count from its launch | Yes. |
| `unknown_size` at level 1 | No. Any adopt with no size within 2 s of another host's event passes. The manual lists only a stay that would get other terms at level 2. A needless listing would pass, and its tenant would not be compared between billers. |
| A new disk retires its first epoch | Nearly. If that epoch has no confirmed append, any retry that spans the change of disk and lands in an older epoch excuses it. |

## The seeded simulation

| Change | Verdict |
| --- | --- |
| A crawl waits for pending stops (760251ba) | Sound, since the stall is documented. Its test now also requires that the seed reaches such a stop. |
| A listed retry of a lost event (8827d3c6) | Sound, and narrower than the stated limit. Its condition matches the biller's for `maybe_billed`. The commit also added a property test's failure file, whose case passes. That file is deleted. |
| Unshared volumes (ba853635) | It only adds runs. |
| The excuses of `checkSmallMove` | The limit was written in the same commit as the excuse, but follows from the clock errors that nothing can detect. It allows only a move back, and the checker allowed either direction. It now allows only a move back. |
| A suspended host counts as cut off | Too wide: the session could have ended after the host woke. It must now have ended during the suspension. |

After those changes, seed 34000350 and the default seeds of `TestP9` and `TestBoots` pass.

## The biller and the stream of bills

| Change | Verdict |
| --- | --- |
| A follower goes on in a new database | Sound, since the rows are the same, and a shorter database still gives 410. The test would have accepted every row again. It now refuses a row that follows its window. |
| The stream's planted bugs | All eleven were planted again and caught: nine by the seeded test, and two by the tests named for them. The seeded test accepts any 410 once a cell has been recovered or a sandbox forgotten, so only fixed cases show a needless 410 after those. |
| `neverSaves` drops checkpoints | Sound. Pages with no checkpoint are what a killed biller leaves. |
| Fewer lines under the race detector | Sound. Memory was never judged there. Nothing asserts that the smaller run spills. |
| The planted bug "a cut divides folded events" | Sound. Its old target duplicated the intake's highest time, and was deleted. The new bug is caught. |
| A test asserts `mayDraft` | Weaker than before: it passed with the wait removed from `draft`. `TestAPreviewWaitsForABacklogAndForAClose` now fails then. |

## Two breaks

**[Bug 1085](bugs/bug-1085-equal-meters-with-one-time-were-billed-once.md)'s `id_conflict` breaks a promise of release 0.3.0.** That manual says that a change with the same sandbox, step, time and meters is the same change. A daemon with times in whole milliseconds, which builds a meter again within a second of a call that did not fail, is now refused. The first meter stands. But a daemon that reports refused amounts again, or dates the retry afresh, is billed twice. Users gain, since distinct meters were silently lost, so the upgrade step must say both things.

**`reader.Batch`'s new field breaks no documented use.** Neither the manual nor the examples of 0.3.0 build or convert a `Batch`, and `Columns` is nil only with the new option `Deferred`.
