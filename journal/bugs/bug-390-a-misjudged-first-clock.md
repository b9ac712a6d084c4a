# Bug 390: a misled cell left a new host's first clock on record as wrong

**Showed.** In seed 23000517 of `TestP1ToP8`, a caller's time that was 8 s ahead of a right clock was billed an hour early.

**Found by** fresh seeds of the simulation.

**Cause.** That of [bug 258](bug-258-right-clock-on-record-as-wrong.md). Its fix refutes a verdict by an earlier stretch of the wall clock, and a host's first has none.

**Fix.** Each stretch keeps the journal's floor, and a verdict that puts it below that is refuted too. The spells have a new JSON field, so their version stays.

**Test.** `TestP9ARightClockThatWasJudgedBelowItsFloorDatesNoLaterTime`, and the seed passes.
