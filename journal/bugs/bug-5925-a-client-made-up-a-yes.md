# Bug 5925: with no `alive`, a repeated start revived a dead sandbox

**Area.** trackers

**Found by** a model-run test on real processes. 0.6.0 has it too.

**Showed.** A Python daemon rightly did not name a dead sandbox of its history, and then gave its saved start again. The sandbox was renewed for as long as the daemon ran, and the absence was charged too.

**Cause.** With no `alive`, both clients said yes to any sandbox that had a queued change, or a confirmed take or resize.

**Fix.** They say nothing of a sandbox that the list left out, until a new take or a later resize shows that it runs. A change with no id is known for a repeat by its step and time.

**Cost.** None.

**Tests.** Those of that number in both clients.
