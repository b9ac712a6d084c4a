# Bug 1190: a recovery gave up on a survivor that was at work

**Found by.** A model that ran the tests on a saturated machine.

**Showed.** On one core shared with ten busy loops, `TestP1ASurvivorSalvagesVolumesThatFollowItsDamage` failed where a volume's table was damaged. `cell recover` exited 1 after 15 s, saying that the survivor was still measuring. The recovery had begun 5 s before.

**Causes.** The survivor read each entry of the damaged volume twice as it measured, and twice as it copied. Every read opened the table again. Also, the command allowed 15 s for work that grows with the log.

**Fix.** Within the span that a failed read reports, entries are tried at doubling distances. 5,000 damaged entries now cost 28 reads, and cost 10,000 before. Under the same load the step takes 5 s, of which 3 are the wait for damage to settle. `--watermark` now goes on for as long as the survivor answers, and logs its progress every 15 s. The later steps still wait 15 s, and can be repeated.

Giving up the whole span after one failure was rejected: a disk that fails for a moment reports the same span.

**Tests.** `TestBug1190ADamagedFileIsNotReadAgainForEachOfItsEntries`, `TestP1ADiskThatFailsForAMomentDoesNotCostAWholeFile` and `TestBug1190ARecoveryWaitsForASurvivorThatIsAtWorkButNotForOneThatHasDied`.

Under that load the test of salvage also once ran out of its minute's wait for a third volume, before any fault. In four later runs the log grew steadily by about 60 KiB a second, so that wait needs most of its minute.
