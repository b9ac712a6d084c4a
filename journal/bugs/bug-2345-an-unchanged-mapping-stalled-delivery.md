# Bug 2345: a mapping that was rewritten unchanged stalled delivery

**Found by** a model that tested the fix of bug 2338 on real processes.

**Showed.** While the Stripe mapping was rewritten every 0.8 s with the same contents, nothing was sent. The stall was logged, and nothing was lost.

**Cause.** Since bug 2338, sending waits for an edit to end. Any new modification time counted as an edit.

**Fix.** A file whose contents are those last read is not edited.

**Cost.** About one read of the file for each rewrite. New contents are still read only after a second with no write, as a half-written file can be valid. So a real edit amid such rewrites stalls delivery, with an error that names the file, until they pause or `deliver` is restarted.

**Test.** `TestRewritingTheSameMappingDelaysNothing`.
