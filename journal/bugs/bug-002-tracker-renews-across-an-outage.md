# A tracker's start renewed across an outage

**How it showed.** After a reboot, the daemon's second start billed 6 s as 19. Each start saved 8,640 renews for a sandbox that was woken a day before. Found by the review of release 0.2.0.

**Cause.** A start worked out renews from the history's times, and relied on ids to drop those that the journal had. The history knows of no outage, so these were new.

**Fix.** State now moves only with the journal's answers. A change that comes back as a duplicate makes no renews: they go on from the listed event, or from a
change that proves to be new. The list gives the last outage as `down` and `up`, which says on which side of it an unsaved change lies.

**Cost.** A sandbox's changes are sent one to an append, but for runs of meters that the journal has, and a change that needs a renew first takes two syncs. Many sandboxes still share an
append. A take of the listed run that a fast clock dated adds a reap and a wake at one instant. The journal knows only its last outage, so a sandbox that it never
heard of, and that came through two reboots with no tracker between, is renewed across the first.

[Bug 149](bug-149-tracker-guessed-at-its-history.md) has since replaced the duplicates by a lookup, which also did away with the extra reap and wake.

**Tests.** The reboots in `TestATrackerSavesOnlyWhatRan`, and `TestATrackerBillsWhatRanThroughAnyTrouble`.

**What failed.** Taking any duplicate after a failed append for the tracker's own. The seeded test showed an old change replacing the listed size and lease. It now counts only if it was saved after the listed event.
