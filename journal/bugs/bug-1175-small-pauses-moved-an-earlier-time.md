# Bug 1175: small pauses moved a time from before them

**Found by** the simulator.

**Showed.** Seed 70004 of `TestBoots` billed an event 9 s late, with no mark. Its caller had read a right clock and the uptime, and appended the event only after the host had been frozen.

**Cause.** A pause stops the boot-time clock, so the wall clock's offset from it grows. A right clock that stepped within the skew kept its stretch, and the whole stretch took the new offset. Each step was compared only with the last one, so several could add up to any amount. An uptime from the stretch's start was then dated by the last offset, and a true time was "corrected". The start of an earlier suspension was misdated in the same way.

**Fix.** A stretch records the least and the most offset that it has had, and ends when those would be more than the skew apart. A first stretch that only the mark records takes its least offset from the vitals. Without the fix, `TestP9SmallPausesDoNotMoveWhatCameBeforeThem` bills a claim 12 s late after three pauses of 4 s.
