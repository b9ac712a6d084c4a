# Bug 2404: a damaged revocation list stopped a joined host from starting

**Found by.** A model that read the code of release 0.4.0.

**Showed.** The agent exited, and so saved nothing, although its next renewal would have replaced the file.

**Cause.** Every process refuses to start with a list that does not load.

**Fix.** A joined host removes such a list and warns. Its journal has a copy of what was revoked.

**Cost.** None.

**Test.** `TestBug2404AJoinedHostStartsWithADamagedRevocationList`.
