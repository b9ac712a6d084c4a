# The adoption of a copy under a new leader fenced its healthy original

**How it showed.** In a test of the leader alone, the adopter of a copy connected just after a change of leader, and before the original. The original's epoch was fenced, so that host would have sealed its journal.

**Found by** a model, as a suspicion.

**Cause.** An adopted copy fences its epoch unless the original is at work. The leader judged that by its own connections, and a new one has none.

**Fix and cost.** Such an adopter is asked to try again while the leader is new, by the rule that a declaration of loss already had, or while the original has been told to reconnect. That delays the adoption of a copy by a few seconds after an election.

**Test.** `TestAnAdoptedCopyFencesNoOriginalThatHasYetToFindTheLeader` fails without the fix.
