# Bug 616: after a database was moved, `status` advised restarting a biller that was running

**Showed.** A database that is moved, or restored under another name, gets a new position. The old one keeps the plain name, so `status` said that the reader `billing` had stopped and should be restarted. A restart changes nothing, and starting the old database would bill twice.

**Fix.** If another position of that certificate is running, `status` names it and gives the request that removes the old one. The old position cannot go by itself: a copy of a database looks the same as a move, and the original of a copy still needs its events.

**Test.** `TestP1RetentionWaitsForEachDatabaseAndArchiveThatShareACertificate`.
