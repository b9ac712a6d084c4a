# Bug 194: after `--retain` was raised, a retry whose first try had left the log was saved

**Showed.** 100 was billed as 200 on a new journal that was connected.

**Found by** a tester.

**Cause.** The horizon went by the leader's present `--retain`, which does not say where any replica's log begins.

**Fix.** The replica that is read gives the time of its oldest entry, and the horizon moves there. That also covers a replica with a shorter retention, and a restored cell.

**Cost.** A field in the read service's first frame, in place of one in the welcome.

**Tests.** `TestP1ARetryIsRefusedIfTheLogBeginsAfterItsFirstTry`, `TestAComparingReaderIsToldWhenTheLogBegins`.
