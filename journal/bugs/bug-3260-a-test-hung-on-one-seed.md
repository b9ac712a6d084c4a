# Bug 3260: a test of the simulation hung on one seed

**Showed.** `TestP7ACopysRetryOfALostEventIsListedAndBillsNoTimeTwice` failed with "the seed no longer lands such a retry", after changes that had nothing to do with it.

**Cause.** It replayed the one seed that had once reached that state. Any change to the cores' messages moves a seed's faults. Its last check was weak too: the meter replaced the renew's lease, so the time that it compared came from other events.

**Fix.** The test scripts the story, and demands the exact time.
