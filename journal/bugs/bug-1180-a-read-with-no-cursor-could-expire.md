# Bug 1180: a read with no cursor could expire

**Showed.** With `--retain 2s`, 29 of 2,444 searches with no cursor got `cursor_expired`. Release 0.3.0 does the same. No event was lost or skipped.

**Cause.** The request took the oldest entry for its position, and retention dropped that entry before it was read.

**Fix.** A page, a stream's opening or a list of windows that starts at the oldest entry begins again, if retention overtakes it before it has given anything.

**Test.** `TestBug1180AReadWithNoCursorOutlivesRetention`.
