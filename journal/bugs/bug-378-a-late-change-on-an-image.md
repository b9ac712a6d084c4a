# Bug 378: an image could not correct its original's events for a late change

**Showed.** A sandbox stopped, and its tracker renewed it for 10 s before the daemon heard. The host was then restored from an older image, whose tracker was given the stop. The original's renews were billed. A late resize left them at the old size.

**Found by** a tester's fuzzer. A model traced it.

**Cause.** A tracker corrects only events that its journal has or lists. An image has none of those that its original saved later, and lists the last only once it has reached the cell.

**Fix.** The recall reads those events anyway. It now keeps each sandbox's *tail*: the renews since the other journal's last change of it (since [450](bug-450-a-meter-empties-the-tail.md), meters count as renews), which are all that can have overtaken a change that it never had. Once the journal has both a tail and such a change, in either order, it says those renews again: with no lease after a stop, and otherwise with the change's size (`internal/agent/journal/tails.go`). It knows a tracker's change by its id, so it does nothing for a reap that a daemon only assumed. A change from after the image's own boot is a clone's, and corrects nothing. Both trackers gain by it.

A new simulation showed two more faults, which are fixed too. The recall moved an assumed reap though the tracker had woken the run there again. And a tracker took the corrections' times in the list for a correction of its clock, though a lookup had dated its change.

A tester's fuzzer with real processes then showed two in the first form of this fix. A change that the original had itself heard of late emptied the tail, though what had overtaken it could have overtaken the next too. And if the image had connected first, its assumed reap stood at the original's last renew, and cut the time from there to a later stop. The tail now keeps those renews, and the journal repeats the tracker's wake at that reap.

**Ruled out.** A rule that ignores another journal's renews after a stop would also drop the whole run behind any unlabelled reap by an image, as release 0.2 and daemons with no tracker save them. Giving the tail to the tracker would not help once the change is saved and its daemon is down.

**Cost.** One event with no id for each such renew. The file `recalled` keeps up to 20,000 tails. Every recall walks the unsent events, where only one after a reboot did. If the sandbox outlived the original, the original's last lease is billed, as for any host that is destroyed.

**Still open** for renews that the original lands after both the change and the image's recall, as when its disk is rescued later. Nothing is corrected either if the journal is full just then, or for a change that its tracker dated anew because of a wrong clock. `TestALateStopOnAnImageTakesBackWhatItsOriginalLandsAfterwards` shows the first.

**Tests.** `TestALateStopOnAnImageTakesBackItsOriginalsRenews`, `TestAnImageCorrectsItsOriginalsRenewsForLateChanges` and `TestAStopOnACloneTakesBackNoRenewOfItsOriginal`.

**Ended in 0.4** by [the tracker that only states facts](../315-a-tracker-that-only-states-facts.md). The stop's `heard` overrules the original's renews whenever they land. Its test is now a plain assertion.
