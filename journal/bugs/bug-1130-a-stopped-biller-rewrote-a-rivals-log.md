# Bug 1130: a biller that was stopped as it started could corrupt a SQLite database

**Showed.** `TestP9TrackedBillsAreTheSameAcrossRestartsAndRivals/sqlite` once failed with "file is not a database". That test often stops a biller while it opens the database beside a rival.

**Cause.** A starting biller writes SQLite's log over itself, inside a transaction that keeps other writers out. `database/sql` rolls a transaction back when its context ends. The rewrite then went on with no lock, and could put old bytes over a rival's commit. Release 0.3.0 has the same code. A database with one writer was safe.

**Fix.** The transaction ignores the context's end. `TestAWriterThatIsStoppedAsItStartsLeavesARivalsLogAlone` failed five times in five before that.
