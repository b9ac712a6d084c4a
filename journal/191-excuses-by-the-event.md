# Excuses by the event

The deterministic simulation skipped its check by true time wherever a fault might have been beyond detection. We had put
that at a third of the seeds. Counting showed that this was only one of six excuses. Of 3,000 seeds, with 1.35 million stamps:

| Excuse | Seeds | Stamps | Of those, really misplaced |
| --- | --- | --- | --- |
| The host was ever copied, damaged or declared lost | 1,831 | 831,413 | 8,637 |
| Most replicas were ever wrong and forgetful (906 seeds also skipped the watermark's check) | 538 | 145,778 | 117 |
| A freeze that the host had yet to learn of | 229 | 33,525 | 21,109 |
| The cell had been recovered | 141 | 28,400 | 1,058 |
| The boot's clock was gone | 91 | 2,450 | 121 |
| The host froze afterwards | 108 | 958 | 108 |
| Any | 2,433 (81%) | 1,042,524 (77%) | 31,150 |

## What replaced them

No check is skipped. Each stamp records whether its journal knew the time, how wrong its clock was, and how much frozen
time no welcome had shown. An excuse widens the check for that stamp, in one direction, by the size of the error. Copies, losses
and recoveries excuse nothing, since the check now uses the time that is billed. A watermark may be early only by an error that every
replica shared while none had carried the time.

Of 1,500 seeds, which now also reboot everything with wrong clocks, all 671,996 stamps were checked. The check was widened for 101,696 (15%),
in 660 seeds (44%). Only 17,503 (2.6%), in 115 seeds (8%), needed that. No watermark did. In 112 seeds the replicas kept a wrong time, and that
excuse still lasts to the end of the run, for stamps that were unchecked or wrong.

The excuse that a later wrong clock of a lost boot outvotes a right one stands. A step from right to wrong leaves the same readings as
a correction, if both clocks fit between the floor and the next known time. It had covered any stamp of such a boot, and
now covers only unchecked ones, by the size of that step.

## What they had hidden

| Fault | Found by |
| --- | --- |
| A boot with a slow clock was put at its floor, and pushed the right stamps of the boot before it back there too: a minute early, in its test | Seeds |
| A caller's time that was too far ahead came back when its spell was shifted, or made its boot seem longer | Seeds |
| A spell whose file was lost began at its events' earliest time, which could be the floor. It seemed an hour long, and earlier boots collapsed onto the floor | Seeds |
| A paused host that the cell had contradicted forgot that when its agent restarted, and stamped early | Reading |

The seeds missed the last. A storm lasts 2 to 8 s and the check allows 7 to 12 s, so an error of seconds passes. It has a package test.

## What is left

An event that was corrected, and must then be moved up, is billed where it lands. That takes a wrong clock together with a
declared loss, a fork or a missing [grant](172-grants.md): in a test, 4 s was billed as 0. The event has room for two times and needs
three, since its fingerprint covers the first that it had.

We put the corrected time in `reported_time` instead. Within an epoch, the rewrite's own check refused that. For a fork it passed
(`abe66bd`, which has the test) until it met the comparison of copies: a second copy took the event for another, and five seeds in 2,000
landed one twice. The fix needs a third time in the block's format. The simulation meets it, and counts it apart as a known fault.
