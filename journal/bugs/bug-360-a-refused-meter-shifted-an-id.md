# Bug 360: a refused meter in the history gave a saved one another id

**Showed.** A meter was refused, and a wake and another meter had the same time. After a restart, 500 was billed as 1,000.

**Found by** a tester, a model.

**Cause.** A refusal frees the id of a sandbox, step and time. The next tracker gave it to the refused meter, and an unknown one to the other.

**Fix.** A history frees such an id at the take that follows it, as its first tracker did. A meter that was queued behind the refused one gets the freed id too, as in [bug 358](bug-358-a-repeated-meter-revived-a-sandbox.md).

**Cost.** None.

**Test.** `TestARefusedMeterInTheHistoryChangesNoOthersID`.

**Area.** trackers
