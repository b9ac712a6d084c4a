# Bug 332: with `--from`, an old host whose claim was dropped changed a bill silently

**Fixed.**

**Showed.** Retention had dropped host a's claim, and the sandbox moved before `--from`. If it moved to another cell and a renewed once more, it was charged twice: 25.1 s for 13.5. If a cleared up, and the new host had no later renew or stop, a's reap cut the new host's time: 3.5 s for 13.5. Nothing was unresolved.

**Found by** a tester, in 5 of 1,500 random lives on real processes.

**Cause.** The fix of [bug 246](bug-246-terms-through-an-old-host.md) doubted an old host's stay only if the adopt bore on it, but across cells only the missing claim ties the two. And nothing doubted a cut by a host whose take is missing.

**Fix.** The amounts cannot be mended: a namesake in another cell, or a collector's reap, leaves the same retained events. So both are listed as `before_history`. An earlier adopt in any cell now makes such a stay unsure (`followsAdopt`). The rules also report the time that a stop by a host with no take has withheld (`noteWithheld`), and the first billed window of that time is listed (`doubtCuts`). No rule and no amount changes.

**Cost.** In a database that began after retention, a sandbox with no retained claim is also listed when a real collector reaps it while it runs, and in each window if it has a namesake that was adopted in another cell. One whose withheld time reaches `--from` stays in memory until then.

**Limits.** A stay that follows a retained claim is not doubted, or every reap by a collector would be listed for ever. So a host that clears up an earlier life of the name, of which nothing is retained, is taken for a collector. That became [bug 440](bug-440-an-expired-life-cuts-a-new-one.md).

**Test.** `TestP9AMoveFromAHostWhoseClaimWasDroppedIsUnresolved`.
