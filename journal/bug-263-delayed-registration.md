# Bug 263: a delayed registration moves a reader's cursor back (open)

**Showed.** A reader was listed at a cursor that it had registered 7 s earlier, though later ones had been acknowledged and listed. That lasted 41 s, until it next registered, and meanwhile it was said to be further behind than it was.

**Found by** the promise check.

**Cause.** The ledger keeps whichever registration commits last, and nothing says in which order they were sent. A follower's link to the leader was cut as the reader registered that cursor, and the cursor came back within 0.4 s of the link's return. So it seems that the follower forwarded the first try and gave it up, the reader retried elsewhere, and the network delivered the first try afterwards. That is inferred from the times: failed tries were not recorded.

**What remains.** No fix was tried. Refusing every earlier cursor would stop a reader from going back on purpose, so registrations need an order or an expiry.

**Test.** `TestADelayedRegistrationDoesNotUndoALaterOne`, marked as a known bug. It sends the requests in the order in which they would arrive, and cuts no link. A fix that numbers registrations must give the delayed one its first number there.
