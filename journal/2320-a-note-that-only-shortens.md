# 2320: a note that only shortens a lease

**Problem.** With no tracker, only a sandbox's next event told the biller of a reboot. If none came, the whole lease was charged ([bug 5034](bugs/bug-5034-a-reboot-with-no-event-was-charged.md)). Two fixes had been undone. Each saved an event that the rules already knew, and each such event has more effects than the one that was wanted: a sign renews, and a reap cuts other hosts' stays, ends its own, and lengthens the cover before it.

**Choice.** A `missing` note with the field `down`. The rules take it out first, so stays, terms, cuts and moves are exactly those of the history without it. One last step may then shorten one cover. So the note can never raise a bill, and it changes nothing once a renew or stop follows in time.

| Option | Why not |
| --- | --- |
| A new kind of note | Blocks, transcripts and steps keep the kind in two bits, which are full. `down` already passes through all three. |
| Date the note at `down` | It would be a late event, and could be too old to save. A tie with a late renew would go by `seq`. Stamped at the present, it follows all of the boot that ended. |
| Let `down` cut an adopt too, as it does on a take | The agent may have died before its machine. An adopt before the note proves that the sandbox ran on, and 0.6.0 billed that rightly. |
| Mark the sandbox at once | A daemon that dates its stops a few seconds later would get marks. The mark comes with a second note, after five minutes. |

**Wrong guesses.** The seeded tests of the biller's short cuts refuted two first versions of the rule. The comparison of whole bills with the naive rules had passed 150 seeds with both.

- Any later stop replaced the note. A stop long after the lease then changed a life that the biller had put away as ended. Now only an event that rule 4 reaches replaces it.
- The note set no horizon. A late take just before it undid its effect on a stay that had been put away. The note now keeps its name undecided up to its own place.

**Checked on real processes,** in a model-run fuzzer with three hosts, 120 sandboxes and three reboots to a seed. Sandboxes outlived their agents, moved, were claimed elsewhere, and had late, undated, assumed or no stops, while the biller was killed. Without the note, 26 of one seed's 120 bills were wrong. With it, none of 720 was, to within the agent's last sign of life. Two kinds of history were first taken out of the comparison, as the note has no part in them: a daemon that dates a stop at a time when its sandbox had moved or still ran, and the one below.

**What is left.** A sandbox may outlive its agent, be adopted elsewhere, and return to its old host with no stop there. That take has `down`, which cuts the time between the agent's death and the adopt. It is marked, as in 0.6.0, and a dated stop avoids it.

## Suspensions

[Bug 3305](bugs/bug-3305-a-suspension-was-charged-in-silence.md) needs the same kind of event, with a second bound. A `sign` with `down` spans the suspension, and is taken out before the other rules too.

- **Leases stand still.** Freeing the span is not enough. After an hour's sleep, a lease of 30 s would have lapsed, and the time from the resumption to the next renew would be free. So this note, unlike a reboot's, can raise a bill, by no more than the rest of one lease.
- **The length is exact, and the place is not.** The kernel counts the time asleep, and the journal puts it at its last look, usually up to half a second early. That changes an amount only if a take or stop is dated in that time. If it can be over 1.5 s, there is no note: guessing the place was [bug 5804](bugs/bug-5804-a-suspension-in-an-absence-freed-time-that-ran.md).
- **A wrong guess.** A first version took any rise of that count for a suspension. A test's clock then gave one with no length, whose note was due for ever. A note now always settles its suspension, and a rise that does not fit between two looks is none. Looking for the same mistake in a reboot's note found bug 5720.
