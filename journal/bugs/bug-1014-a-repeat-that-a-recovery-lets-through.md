# Bug 1014: a copy's retry is billed again after a recovery

A case of the limit in [bug 324](bug-324-retry-of-a-billed-event-that-a-recovery-lacks.md). Seed 34000170 of `TestP11` failed at commits fa90e907 and 39b2a659.

**Trace.** Epoch 4 of a host landed a renew dated 5.40 s, and windows were billed up to 7 s. A copy of the journal saved a retry as a new event. A recovery then lost the first try, and its journal could no longer read that record. The copy held its retry back until an operator declared epoch 4 lost, as bug 324's fix requires. The retry then landed in a later window, with 5.40 s as its reported time.

**The bill.** The renew has no meter, so nothing is listed. It is placed at its first try's time, and charges no time twice. With a meter, the meter is billed twice and listed as `maybe_billed`.

**The checker** now accepts a billed event in a later window only if all of these hold:

- A journal saved a retry as a new event, and the record that lands is not the billed record.
- The recovered cell lacks the event, and the first try is part of a declared loss.
- The retry is moved out of a closed window, which is the biller's condition for `maybe_billed`.

The other cases in bug 324, such as a first journal that the survivor never knew and that nobody declared lost, still fail the checker.

**Test.** `TestP7ACopysRetryOfALostEventIsListedAndBillsNoTimeTwice` gives the renew a meter, and runs the shipped biller on both lives. It first replayed that seed, which later changes took elsewhere, and now scripts the same story.
