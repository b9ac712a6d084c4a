# Bug 209: two spells of one lost boot were shifted apart at the floor

**How it showed.** In seed 52001074 of `TestP1ToP8`, the time between two stamps was billed 0.78 s short. Found by the author of another fix, in new seeds.

**Cause.** A guessed shift is raised so that its spell starts at the floor. That was also done for a spell whose shift follows exactly from a later one of its boot.

**Fix.** Only a boot's last spell is raised. What lies below the floor is moved up, and billed where it was.

**Test.** `TestP9TwoSpellsOfALostBootKeepTheirDistanceAtTheFloor`.
