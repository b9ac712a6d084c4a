# Bug 6101: after very many deaths, an end as of now charged the absence

**Area.** trackers

**Found by** a model that read the fix of bug 5032.

**Showed.** A daemon's history had 32,769 sandboxes that it did not name. An end of the first at the present time charged 91 s for none, in simulated time.

**Cause.** The tracker kept its assumed ends among the daemon's noes, which it forgets at 32,768. A journal holds 100,000 sandboxes.

**Fix.** Each sandbox has that fact itself.

**Cost.** None: a sandbox's record still fits in 96 bytes.

**Test.** `TestBug6101…`.
