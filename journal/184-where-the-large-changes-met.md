# Where the large changes met

Clocks, runs, grants, fan-out, local ids and a new biller merged within two hours, each with its own seeds passing. New seeds on the whole
found these. Each has a package test, because a seed stops reaching its case as soon as the protocol changes.

**A boot dated by its worst clock** (seed 3,905 with grants, at `6e1315f`). A host that was cut off stamped by a sound clock, then by one ten hours
ahead, and rebooted. The last stamps could not stand, so they were put just before the next boot, and the sound ones were dated from them: late by
the whole downtime. Now an earlier clock of that boot is tried first, and used if the whole boot fits by it.

**The same with a small step** (seed 2,060). The last clock was 5.6 s ahead, and its stamps ended 3 s after the next boot began, which `--max-skew`
allows. The first idea was to prefer whichever clock fits without that allowance. But a sound last clock, a quick reboot and a next clock that is 3 s
slow leave the same readings, and the preference would then move sound stamps to a clock that had been corrected. This is
[not promised](../docs/reference/limits.md), and one of the checker's two tests of it did not know. It now excuses a lost boot only
if its wrong stamps could have been right, so it still catches the case above.

**A list that was not shifted** (billed seeds 116 and 253). These looked like faults of the checker: a restarted journal had "forgotten" a sandbox.
The restart was right, and the process before it was wrong. It had noted the events at their unchecked times, by which a reap was older than its
claim and was ignored. The shift mended the segments and not the list. Now the shifted events are noted again, and the list is saved. Loading
the list afresh would have been shorter, but its file can hold the wrong times too. The time at which a reboot ended a sandbox is still not shifted.

**A spell that ended too soon** (seed 1,019,756, at `7693b20`). A record's sync failed, so its process never counted it, shifted the others and finished
the spell. The restart found the record, and shipped it 9 s wrong. A journal that has stopped writing now leaves a shift to its next start.

**A replica that dissented for ever** (seed 9,107,219). Agreement within 5 s is not transitive. A replica's kept time was 5.06 s from the others' and
4.89 s from its own wall clock, so it counted as a steady clock against them and never took their time. The cell clock was never proven, even on an
operator's word, and hosts that had stepped could not ship. A replica whose wall clock is within a second of the others' time now takes it.
The first fix allowed the whole 5 s, and seed 10,013,867 broke it: a replica that had been paused for 9 s took a time halfway, from hellos that
had been held up. Both camps agreed with that, so the slow cell clock was proven, and a host shifted sound events by it.

**Five copies and four seats** (seed 9,105,745). A producer may have four sessions, and a fifth ended the oldest. Five copies then ended one another in
turn, every 18 ms, and nothing landed. A higher limit would only move the fault. A silent or superseded session now goes first, and otherwise the newest copy.

Billed seeds 74 and 268 were the checker's: a stop, and a renew, that were saved and never answered.
Seed 10,102,520 was too: it read a recovery's entries again without their frontier.

## A seed that stopped failing

Seed 9101122 at 5150f6a left 25 confirmed events unlanded, and passed on later code. A seed can do that by chance, since any change to the protocol changes its story, so we traced it.
After a recovery with no bills, two copies of one journal each asked how far they had been billed. The true answers were 12 and 37, and the first copy acted on the second's.
Our first guess, the simulated operator's reading of trimmed events (ad8cddb), did not change it. With cdbfc46 alone on top, which ties an answer to the events that were asked about, the story
is the same up to that point, the copy branches at 12, and the seed passes.
