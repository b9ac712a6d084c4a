# Bug 173: a stray spell made an exact shift a guess

**How it showed.** Every clock was an hour fast, and was then corrected. Some stamps were billed an hour early. Found by the author of the fix of bug 111, in fresh seeds of the simulation.

**Cause.** Records in the future with no spell get a stray one. It lay between a spell of the present boot and the present, so that spell was fitted before it by guess.

**Fix.** A stray is no evidence against a spell that is known.

**Tests.** `TestP9AStraySpellMovesNoSpellOfThisBoot`.
