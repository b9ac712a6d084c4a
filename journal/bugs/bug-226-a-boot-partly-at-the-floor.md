# Bug 226: a lost boot was billed partly at the floor, and partly by its clock

**How it showed.** In seed 52000205 of `TestP10`, the time between two stamps was billed 6.5 s short. Found by the author of another fix, in new seeds.

**Cause.** A stamp that is too far below the floor is put at the floor as wrong, until its spell is shifted. The next stamps of that clock were near enough to keep their times. The shift proved to be within `--max-skew`, and so was not made.

**Fix.** A lost boot's spell that began that far below the floor is shifted however small its error seems.

**Test.** `TestP9ALostBootThatRisesIntoTheFloorsReachKeepsItsDurations`.
