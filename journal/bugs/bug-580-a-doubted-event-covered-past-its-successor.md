# Bug 580: a doubted event covered up to an adopt beyond its host's next event

**Showed.** A claim, a `missing`, a renew in a new boot, and another host's adopt within the claim's lease. The claim covered up to the adopt, across the reboot, and the biller charged the overlap with the renew twice.

**Found by** the scrambled histories, in 4 of the first 150 seeds, before any release. The design's model has the same fault in its wording.

**Fix.** The adopt must come before the host's next renew or stop. `TrackedCases` has the example.

**Area.** biller
