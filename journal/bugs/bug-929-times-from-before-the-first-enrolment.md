# Bug 929: an unchecked clock can misplace a caller's time

Open. Only the simulation shows it, and its seeds shift with the code. These fail at commit 6f06b5d1.

| Test and seed | What happens | Cause |
| --- | --- | --- |
| `TestBoots` 23000396 | A bare time is billed an hour early, and is marked `guessed`. | A boot that ended before the first enrolment saved no spell. Its clock was an hour slow, but with no spell the clock is never shifted, and counts as right. A later boot was as slow, and its caller's time was taken for a reading of the first. |
| `TestP7AndP9` 23200229 | True times are billed 0.29 s early, with no mark. | The wall clock stepped back 0.29 s before the first enrolment. Late times from a right clock elsewhere were taken for readings from before the step, and corrected by the step. A mark needs a difference of over `--max-skew`. |
| `TestP7AndP9` 24000030 | A true time is billed 0.25 s late, with no mark. | The wall clock stepped back 0.3 s after a reboot, before it was checked. The exact path has not been traced. |

Seed 23000080 of `TestBoots` also fails at that commit, and has not been traced to its root. After repeated reboots with wrong clocks, an event whose first time was 4.97 s is saved at the floor, 2.52 s, and then shifted to 5.14 s and marked `guessed`. The checker knows of no clock that explains that shift.
