# Bug 704: `append --stream` failed with no temporary directory

**Showed.** Release 0.3.0 needed none for a stream. Holding back a possible repeat made a file there at each start.

**Fix.** A stream's file lies beside the record of its run.

**Test.** `TestAStreamNeedsNoTemporaryDirectory`.
