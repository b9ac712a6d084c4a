# Bug 2368: an agent deleted its own witnesses, and then refused to start

**Found by** a model that tested from outside.

**Showed.** An agent was restarted after 90 idle days, or once with its clock that far ahead. It exited 1 at that start and at every later one.

**Cause.** A start deleted every witness that was 90 days old, its own too. Since [bug 2352](bug-2352-a-container-had-no-witness.md), a journal that has lost its witnesses does not open.

**Fix.** The newest 1,000 witnesses of a directory stay, whatever their age.

**Cost.** Up to 1,000 small files in each directory.

**Test.** `TestOnlyLongUnusedWitnessesOfJournalsAreSwept`.
