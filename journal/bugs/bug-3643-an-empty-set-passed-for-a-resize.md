# Bug 3643: an empty set passed for a resize

**Showed.** A renew raced two real moves, and was its stay's first event with `dimensions: {}`. The last host was billed at the first host's size of 8, and not the move's size of 1.

**Cause.** A resize on the old host shows that a move was aborted ([935](bug-935-a-dropped-copy-undid-a-resize.md)). Giving a missing term counted as one, even if it billed the same.

**Fix.** It no longer does, for an adopt that lands at level 3. Release 0.5.0 may have billed earlier ones, and a rebuilt database must agree with it.

**Later.** [A further size of 0](bug-3646-a-further-size-of-0-passes-for-a-resize.md) needed a fix of its own.

**Test.** `TestP9WorkedExamples` has two such cases.
