# Bug 263: a delayed registration moves a reader's cursor back

**Showed.** A reader was listed at a cursor that it had registered 7 s earlier, though later ones had been acknowledged and listed. That lasted 41 s, until it next registered, and meanwhile it was said to be further behind than it was.

**Found by** the promise check.

**Cause.** The ledger keeps whichever registration commits last, and nothing says in which order they were sent. A follower's link to the leader was cut as the reader registered that cursor, and the cursor came back within 0.4 s of the link's return. So it seems that the follower forwarded the first try and gave it up, the reader retried elsewhere, and the network delivered the first try afterwards. That is inferred from the times: failed tries were not recorded.

**Fix.** A change that replaces another takes a *turn* from the leader before it is sent: the leader's term and a count. The leader remembers the turn that stands for each reader, and passes over an earlier one. It refuses a turn of another term, so nothing is stored. That covers registering, unregistering, and marking or reopening a dropped cell. The Go client takes a turn for each try, and a follower takes one for a request that has none. A replica also reads such a body at once, so that it sees a caller that has hung up.

A program that takes no turn, and whose own link holds a request up, leaves the same requests as one that goes back on purpose. It can ask `GET /v1/turn` itself.

**Cost.** One more round trip to the leader for each such change, and one more route. No stored format changes.

**Ruled out.** Refusing every earlier cursor would stop a reader from going back on purpose. Ordering by the log's index lets a held-up request that arrives just before a later one overrule it.

**Tests.** `TestADelayedRegistrationDoesNotUndoALaterOne` and `TestARegistrationThatAFollowerGaveUpDoesNotUndoALaterOne` hold a request up in the sender's transport, and both fail with no turns. The first replaces a form that sent the old cursor afresh, which is a reader going back on purpose.
