# Bug 337: the simulation asked for a duration that an unheard freeze hides

**Showed.** In seed 4468 of `TestP1WithADamagedSurvivor`, two stamps were billed 9 s too far apart. The host had been frozen for 9 s, with both of its clocks. One stamp came 3 ms before the welcome that showed this, and one after it.

**Found by** fresh seeds of the simulation.

**Cause.** The check was wrong. The journal has the same inputs if the freeze lies between the first stamp and the welcome, and that stamp is then right. So it may be early by the freeze, as "What is not promised" says and as the check of its own time allows. `checkDuration` left such pairs out only because the welcome usually begins a new doubt. Here an earlier step of the clock had begun one already.

**Fix.** The time between two stamps may also be too long by exactly the freeze that was unheard at the first. Any other error still fails.

**Test.** The seed passes.
