# Bug 5028: a meter that gained an id counted twice

**Area.** trackers

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** Release 0.5.0 had saved five meters with no id. The daemon then numbered them in its history, and they were billed again.

**Cause.** A change with an id was not looked up under the ids that it would have had with none.

**Fix.** A meter from a history, or from before the tracker began, is looked up under those too, with and without its dimensions. Each such id stands for one change.

**Cost.** Up to seven more lookups for each such meter.

**Tests.** `TestBug5028…`.
