# Bug 297: a tracker never renewed if a third of its lease was longer than `--max-late`

**Showed.** With `--max-late 10m` and a lease of 31 minutes, no renew came.

**Found by** a tester.

**Cause.** The first renew was put a whole interval after the oldest time that the journal takes, so that it would not be too old by its append. With such a lease, that is always in the future.

**Fix.** That margin is now at most a tenth of `--max-late`.

**Cost.** None that is known.

**Test.** `TestASandboxIsRenewedThoughAThirdOfItsLeaseIsPastMaxLate`.
