# Bug 305: declaring the highest epoch lost stopped its host from enrolling

**Showed.** During a recovery, `host declare-lost h --epoch 4294967295` succeeded. Each later enrolment of that host was refused, as "the epoch of h/0 is not free".

**Found by** a tester.

**Cause.** A recovery takes an epoch that the survivor never heard of, and a host's next epoch is one above its highest.

**Fix.** It takes only a number that an earlier life can have given out. Those go by the clock, so the limit is the present one plus a year. Any other is `not_found`.

**Cost.** None known.

**Test.** `TestP8NoLossIsDeclaredForAnEpochThatWouldLeaveItsHostNoNumber`.
