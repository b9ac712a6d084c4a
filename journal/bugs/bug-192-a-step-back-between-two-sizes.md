# Bug 192: a small step back between two resizes billed the rest of the run at the wrong size

**How it showed.** A host's clock stepped back by 1 s between a resize to 64 vCPUs and one back to 1. They were placed in the other order, and 58 vCPU-seconds were billed as 1,002. Found by a tester.

**Cause.** The fix of [bug 144](bug-144-a-small-step-back.md) kept an event only after its sandbox's last take or stop.

**Fix.** A renew or stop also goes up to the last renew, and so does a wake that follows that stop. The error is then no more than the step: the same run is billed 19. A caller's time that is ahead of the clock was read before the step, and stays.

**Test.** `TestP9ASmallStepBackPutsNoSizeBeforeTheLast`.
