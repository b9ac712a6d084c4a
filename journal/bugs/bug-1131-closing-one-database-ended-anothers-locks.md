# Bug 1131: closing a SQLite database ended the locks of its other users in the process

**Cause.** Each `sqlitefile.File` had a descriptor of its own for reading the header. Closing any descriptor of a file ends the process's POSIX locks on that file. A stream of bills opens the file for each snapshot, and snapshots can overlap. Another process could then take itself for the last user, and empty and delete the log under a reader. The biller opens its file once, so it kept its locks. This was found by reading the code, and no damage was seen.

**Fix.** The Files of one database share a descriptor, which the last one closes. `TestClosingAFileLeavesTheLocksOfAnother` failed before that.
