# Bug 518: a lease of 0 had two meanings

**Showed.** A renew with `lease_ms: 0` was billed no time, but its host would not retire and kept the tenant's grant for good.

**Cause.** The list stored "no lease given" as 0 too.

**Fix.** The list records that a lease of 0 was given, as `zero_lease`, and takes it to cover nothing. That also holds once the sandbox has been dropped from the list, or counted in the mark. A list that an earlier release saved lacks the flag until the sandbox's next event with a lease.

**Test.** `TestALeaseOfZeroCoversNothing`.
