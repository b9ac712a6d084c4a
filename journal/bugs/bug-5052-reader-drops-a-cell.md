# Bug 5052: a reader drops a cell, or moves the biller's position

**Area.** access

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** A reader registered a closed window in a cell with no host and no biller, and then dropped it. A reader with the biller's name could also move or delete the biller's position.

**Cause.** Those requests asked only for the role `reader`.

**Fix.** Dropping a cell, and any request for a database's position, needs the role `biller` or `operator`.

**Cost.** That of bug 5051.

**Test.** `TestBug5052AReaderNeitherDropsACellNorTouchesADatabasesPosition`.
