# Bug 2227: a test took a note for a renew

**Found by** a model that ran the tests of `host` on a saturated machine.

**Showed.** `TestBug741Changes…` failed once, with "renewed is true".

**Cause.** By reading, the test counts the journal's events as soon as `Record` returns, and takes any later one for a renew. The `heard` note of a change that the journal already had is saved just after that return.

**Fix.** The test lets the tracker finish before it counts. No time passes meanwhile, so it misses no renew.

**Cost.** None.

**Area.** trackers
