# Bug 6102: a yes to a new run charged the dead run's absence

**Area.** trackers

**Found by** a model, in writing the test of bug 6100. A model-run test of real processes then reported it as 5926. 0.6.0 has it too.

**Showed.** A daemon returned, and rightly did not name a dead sandbox of its history. It started that name again, and said yes to it before it recorded the start. 71 s were charged for 11, in simulated time.

**Cause.** The yes overruled the assumed end with a renew. The start's own `missing` note came after that renew.

**Fix.** A new start that is dated no later than a lease after that yes takes the renew back, with a `missing` note on either side of it.

**Cost.** Two events in that case. A sandbox that was wrongly left out, and then dies unreported and starts again within a lease of its first yes, has its absence free and listed.

**What is left.** If the agent or the daemon restarts between the yes and the start, the absence is charged.

**Test.** `TestBug6102…`.
