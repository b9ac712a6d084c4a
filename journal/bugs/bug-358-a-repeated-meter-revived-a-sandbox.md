# Bug 358: a repeat of a queued meter revived an ended sandbox

**Showed.** In an outage, an end, a meter and its repeat were queued. The meter was refused and the repeat saved, so the sandbox was renewed for ever.

**Found by** a tester, a model.

**Cause.** A repeat needs no run, as the journal is taken to have its first. That was only queued.

**Fix.** When a queued change is refused, those of its step and time behind it are identified again. The repeat becomes the first, and is refused too.

**Cost.** None.

**Test.** `TestARepeatOfAQueuedMeterThatIsRefusedBeginsNoRun`.

**Area.** trackers
