# A second recovery stalled for a lost epoch's billed events

**How it showed.** A recovery lacked five billed events, and their epoch was declared lost again. Its journal returned, and rightly owed nothing. In a later recovery the host connected before `--bills`, and a debt for the five held the watermark for good.

**Found by** a tester, a model.

**Cause.** That the events were not owed was worked out at each hello from the bills, and never recorded. A new life forgets the bills, and a debt was not looked at again when they came.

**Fix.** Such events get a debt epoch that retires in the entry that enrols it, so every later life knows of them. The bills also retire a debt that waits only for billed events of a lost epoch.

**Cost.** Readers see one more epoch enrol and retire, with no events.

**Test.** `TestP8ASecondRecoveryOwesNoBilledEventOfALostEpoch`, which fails without the fix, also when the biller's record has moved on. The tester's script passes.
