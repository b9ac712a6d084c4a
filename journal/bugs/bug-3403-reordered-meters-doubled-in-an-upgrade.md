# Bug 3403: equal meters of 0.5.0 doubled if a history reordered them

**Showed.** Two workers record equal meters with no id in one microsecond, and keep them in the other order. After the upgrade, one counted twice.

**Cause.** Release 0.5.0 gave the first two such meters ids that say nothing of their uptimes. The tracker gave those ids to the first two of the history, even if these had ids of their own.

**Fix.** Equal meters go to the journal one at a time. Each tries its own ids first, and then those that no other meter has matched.

**Rejected.** Comparing the uptime that 0.5.0 kept beside the id. A journal loses that when it rebuilds or recalls its ids.

**Left.** A history that leaves out a saved meter, and has an equal one that was never saved, loses the second. That is [bug 3642](bug-3642-an-unconfirmed-meter-was-lost-in-an-upgrade.md).

**Test.** `TestP1AnUpgradeLosesAndDoublesNoMeterOfAHistory` shuffles them before each start.
