# Bug 511: a dead connection to S3 was never replaced

**Cause.** Over HTTP/2 a timeout ends only its stream, so every later try used the same dead connection.

**Fix.** The client speaks HTTP/1.1, and a connection that times out closes itself. Test: `TestADeadConnectionIsReplaced`.
