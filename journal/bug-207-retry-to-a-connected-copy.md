# Bug 207: a retry lands twice from two connected copies (open)

**Showed.** A journal and its copy both ship. An event goes to one, and its retry to the other, which saves it again.

**Found by** a reread of the limits in `docs/promises.md`, which listed it as unavoidable. It is not: the store sees both ids.

**Cause.** A journal reads its host's other ids only at a welcome, and the store compares none.

**What remains.** All of it; no fix was tried. Reading them more often leaves a race. The store would have to keep the ids of each host that has two live epochs, and refuse a batch that repeats one.

**Test.** `TestP1ARetryThatGoesToAnotherConnectedCopyIsADuplicate` shows it.
