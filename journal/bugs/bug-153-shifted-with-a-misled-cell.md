# Bug 153: right times were shifted with those of a misled cell

**How it showed.** Every machine booted 25 s fast, and was later corrected. An event with a right time from before the reboot was billed 12 s early. The fix of bug 9 brought this in, so no release has it. Found by the author of the fix of bug 111, in fresh seeds of the simulation.

**Cause.** All of one process's records of true times had one name. Those dated by the misled cell proved to lie in the future, and everything of that name was shifted.

**Fix.** They have a reserved name, and are never shifted, like any other event of a checked clock. A new name for each stretch of doubt was tried first, and left right times to be shifted for a cell that was misled to be slow.

**Tests.** `TestP9ARightTimeIsNotShiftedWithThoseOfAMisledCell`, `TestP9ACheckedTimeIsNotShiftedForASlowCell`.
