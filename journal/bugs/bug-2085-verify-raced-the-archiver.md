# Bug 2085: `verify` named files as missing that existed

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** While an archiver caught up in a directory, 15 of 63 checks failed.

**Cause.** A large directory is read in several calls, in no order, so a listing could have a window and lack the one before it. That same listing decided where the check ended.

**Fix.** One listing says where the check ends, and a second is checked.

**Cost.** The Parquet files are listed twice.

**Test.** `TestBug2085AWindowThatIsWrittenDuringAListingIsNotMissed`.
