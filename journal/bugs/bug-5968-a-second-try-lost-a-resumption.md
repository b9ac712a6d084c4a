# Bug 5968: a second try at a start lost the renew after a suspension

**Area.** trackers

**Found by** a model-run test of the fix of bug 5963, which had caused it. It was never released.

**Showed.** A first try saved a history, and the agent was killed before its end. A run in it had slept, been resized and died. 3 s were charged for 15.5.

**Cause.** The second try found nothing new in that run, took it for one that had been ended, and left out all its renews after suspensions.

**Fix.** Only those after the run's last change are left out. A later change shows that it ran through the others.

**Cost.** None.

**Test.** `TestBug5968…`.
