# Bug 5021: a resize woke a sandbox that had stopped just before it

**Area.** trackers

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A daemon resized a sandbox, and then recorded that it had stopped a second earlier. The whole pause was charged: 28 s for 2.

**Cause.** Under rule 10 a stop stood only until the host's next change. That was the resize, which rule 11 then took for a wake.

**Fix.** From level 4, only a take ends a stop. Below that, a stop that is up to a second early moves to the resize. The biller's transcript and steps now say which events landed at level 4.

**Cost.** A billing rule differs at level 4. A cell at level 3 bills as 0.6.0 does.

**Rejected, and what is left.** Saving the stop again after each resize needs no new rule. But a wake that comes later still would then have to take those copies back, in any later tracker.

**Tests.** `TestBug5021…` in `host` and in `naive`, two worked examples, and the generated histories, most of which now land at level 4.
