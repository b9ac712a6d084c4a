# Bug 3560: the checker misjudged when a stopped journal last saw its clock

**Area.** checks

**Showed.** In 1 of 1,000 seeds of the simulation's `TestCutoff`. Every clock had stepped by 25 s, and been put right. A caller then gave a time 8.2 s ahead, and the event was billed 16.6 s before its append. The checker said that no clock had shown that time.

**Cause.** The host's sync failed at 1.55 s, its process ended at 3.3 s, and the clock stepped at 5.5 s, before the next start. The journal's last mark was from 0.9 s, so it took the step to lie anywhere after that, and the time to be within the skew of what the stepped clock can have shown. It corrected the event by that clock and marked it `guessed`, as the manual says. The checker allows that, but it counted from 3.3 s, although a journal that has stopped writes no mark.

The first guess blamed a reboot and a restore in the same story. The seed fails without either, at another commit.

**Fix.** At a start, the checker counts from when the last journal stopped writing. It still requires the mark.

| Rejected | Why |
| --- | --- |
| No skew before a wrong clock's first reading | A daemon that subtracts a little from that clock sends the same time, and would be billed late. A time that is further ahead would still be billed early. |
| Moving every future time to the present | A late event of a fast clock is in the future too. |

**Test.** `TestBug3560AFutureTimeThatAWrongClockCanHaveShownIsMarked`.
