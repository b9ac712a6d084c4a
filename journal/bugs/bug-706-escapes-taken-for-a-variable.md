# Bug 706: a `file://` URL with two escapes was refused

**Showed.** `file:///mnt/caf%C3%A9` works in 0.3.0, and was taken for a Windows variable.

**Fix.** The path is checked after its escapes are decoded.

**Test.** `TestAPathThatNeedsAShellIsRefused`.
