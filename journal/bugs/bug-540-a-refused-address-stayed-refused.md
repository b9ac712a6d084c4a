# `cell add` refused an address for good, once an old replica had been there

**How it showed.** By reading the new code for levels, before any release had it. An old replica was refused at level 2, removed from the cell, upgraded, and added again. The leader still said that it understood only level 1.

**Cause.** The leader forgot a refusal only at that address's next hello, and an empty replica sends none until it is invited.

**Fix.** A refusal is forgotten once its address is out of the cell.

**Test.** `TestP3AnOldReplicaIsNotAdmittedAtLevel2`, which failed without the fix.

**Area.** operating
