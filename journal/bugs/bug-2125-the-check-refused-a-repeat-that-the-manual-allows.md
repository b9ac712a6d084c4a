# Bug 2125: the black-box check refused a repeat that the manual allows

**Found by** the scenario `consumers-storm`, seed 743319, on commit 58fadce6 and a busy machine.

**Showed.** "P7 a followed row changed, or came twice: 367". No row had changed or was missed. After two of seven failovers, `bills --after-commit` gave the last window that the database had kept again: 168 and 199 rows.

**Cause.** The check was wrong: it let only lost windows repeat. A follower's lost number says how many windows were not yet whole, rounded up to 0, 3, 15 and so on. So the database also repeats a few earlier windows, and the manual says to charge each window and tenant once.

**Fix.** A reading may repeat rows back to where that rounding can reach, and only if a failover since the last reading lost one of that reading's windows. It may no longer give a row twice itself.

**Tests.** The same record passes. Two new planted faults are caught: a repeat from long before a failover, and a row that one reading has twice.

**Area.** checks
