# Bug 52: a migration within the skew of its claim was billed at the claim's size

**Showed.** 24 vCPU-s were billed as 72.6. Found by the review of release 0.2.0.

**Cause.** Skew placed the adopt before the claim. Rule 3 allowed for that, but rule 6 gave each instant to the stay that was placed last, which was the claim's. The same held for an adopt that is placed before the wake or adopt that it followed.

**Fix.** Rule 6 orders stays as rule 3 does, and rule 8 knows an *early* adopt by what its host does next. A wake or adopt that ends just as the name is claimed again keeps its own terms. A renew that races the adopt no longer lets the old host's reap prove the time between, unless the new host reaps within 250 ms of that renew. An aborted move leaves those very events, so that is charged as before.

**Cost.** Counted with [bug 51](bug-051-a-migration-was-overcharged.md), whose migration it shares.

**Tests.** The worked examples under "Skew places an adopt before the take" and "A sandbox that ends just as its name is claimed again".

**Area.** biller
