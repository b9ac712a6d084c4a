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

## A third time

An event that was corrected, and must then be moved up, was billed where it landed. That takes a wrong clock together with a
declared loss, a fork or a missing [grant](172-grants.md): in a test, 4 s was billed as 0. The event has room for two times and needs
three, since its fingerprint covers the first that it had.

We put the corrected time in `reported_time` instead. Within an epoch, the rewrite's own check refused that. For a fork it passed
(`abe66bd`, which has the test) until it met the comparison of copies: a second copy took the event for another, and five seeds in 2,000
landed one twice.

A shift that stopped at the floor after a crash was the same fault, by up to 1.5 s. So was a caller's future time that had been moved down, and was then moved up.

We guessed that the fix needed a new block format. These were the options, of which only the last was built:

| Where the third time goes | Against it |
| --- | --- |
| A new column, in block version 3 | Released Go readers refuse that version, so the store would parse and rewrite every block that it sends them. Every other biller would need a new rule. |
| Nowhere: compare copies without times | Two clones' renews would be taken for one. Within an epoch, the running checksum still changes. |
| A skippable zstd frame in the block | Released readers pass over it, but a column of one value has no frame, and it hides a field in a compressor. |
| **A label that only the journal sets** | Readers see a label that the caller did not give. An event at the limit of labels or bytes has no room, and keeps the old fault. |

The label holds the *first* time, and `reported_time` the corrected one. So the rule that every biller already follows gives the right bill, with no format changed.
The fingerprint of a moved event takes its time from that label, and leaves the label out. The simulation's excuse is gone.
