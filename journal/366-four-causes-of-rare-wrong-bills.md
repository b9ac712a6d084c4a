# Four causes of rare wrong bills

Six seeds of the tracker's fleet were misbilled in silence ([bug 691](bugs/bug-691-more-rare-tracker-histories.md)). Five had four causes, each confirmed by its fix and by a test in `facts_test.go` that fails without that fix.

| Seeds | Cause | Now |
| --- | --- | --- |
| 307073, 511901 | The order given won whenever it told a likelier life, although the tracker had itself seen the clock show two of the times in the other order. | Such changes are *witnessed*. Witnessed disorder of over a second shows that the order given is no evidence, so the times decide. Otherwise only the witnessed changes are sorted, and only if the life gets no odder. |
| 504429 | A suspension's sign overtook a queued `missing` note, and a crash lost the note. | A missing sandbox gets no sign. Rule 11 counted that sign for nothing anyway. |
| 502759 | An old start that was given again signed every later break before the journal had called it a duplicate. A sign then extended a later run that had died. | A recorded change's signs wait for the journal's answer. `Record` waits for those signs, so that a daemon cannot forget the change first. |
| 501782 | A yes about an adopted sandbox came just before the adopt was recorded. It cleared the no, so the adopt got no assumed reap before it. | A take ends the run if the sandbox was missing at the take's time. The tracker keeps the time of the first yes after a no. |

## What failed

- **Letting the times decide between any two `watched` changes.** It removed a special case, and broke 5 of 3,000 seeds. Under a wrong clock, a late change may only seem to fall in the time that the tracker watched.
- **The same, with only prompt changes `watched` under a wrong clock.** It broke 5 of 9,000 seeds. A restored image does not know that its original's clock was wrong, so no time from before the tracker's beginning is sure.
- **Letting the times decide within a second.** A wake whose time was rounded down would go before its hibernate, and its run would get no renews.

## Cost

A sandbox that was missing and then found takes 8 more bytes when packed, until its next take. `MaxBytes` does not count them. A `Record` of a take or resize from before a break takes one more append.
