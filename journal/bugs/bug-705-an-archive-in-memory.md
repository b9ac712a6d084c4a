# Bug 705: an archive on tmpfs was accepted

**Showed.** `archive --to file:///dev/shm/a` passed `--check-config`, though an archiver lets retention pass what it has written. The check for tmpfs also missed `..` after a link, and a dangling relative link in a linked directory.

**Fix.** The archiver refuses tmpfs without `--allow-volatile`. The check follows a path both as the kernel does and as cleaned.

**Test.** `TestDataInMemoryIsRefusedUnlessAllowed`.
