# A lone voter with damage after its checkpoint could neither lead nor be recovered

**How it showed.** A survivor died as it went back to an earlier checkpoint, before it had cut its log. After the restart it could not apply the damaged entry, so it did not lead, and `cell recover` said that a majority was up.

**Found by** a test of the fix of bug 200, written by a model.

**Cause.** The check counted the only voter as a majority that could elect a leader.

**Fix and cost.** It does not, while damage blocks that voter. There is no cost.

**Test.** `TestP1ASurvivorThatDiesAsItGoesBackSalvagesAllTheSame`.
