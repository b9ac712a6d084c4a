# `read --output` failed on a file system that syncs no directory

**How it showed.** The sync of a directory gives `EINVAL` there, and the command took that for a failure. It was shown with `/proc`, and not with a network file system.

**Found by.** A tester, which is a model, suspected it from the code.

**Cause.** Only a directory that could not be opened had another way to be synced.

**Fix.** On `EINVAL` or "not supported", it syncs that file system. Any other error still fails. A first try synced every file system, and the tests that used it took over 3 minutes on a busy machine.

**Cost.** Such an export waits for other writes to its file system.

**Tests.** `TestAnExportSucceedsOnAFileSystemThatSyncsNoDirectory`.
