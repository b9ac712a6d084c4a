# Bug 4041: a frozen delivery to Stripe stopped the bills

**Showed.** Since [bug 3645](bug-3645-a-lost-edit-that-the-probe-misses.md), `deliver` wrote its serial number into the SQLite bills. Had it frozen inside that write, no window would have closed until it was thawed or killed.

**Cause.** SQLite has one lock for all writers.

**Fix.** `deliver` leaves the mark in a small file beside the database. The biller that leads takes the file and writes the mark, and `deliver` goes on once it reads the mark in the database. So a lost file loses nothing. A standby takes no file, since it could freeze too.

**Left.** If no biller takes the file within a second, `deliver` writes the mark itself, so that it can send while the biller is down. If it freezes inside that write, a biller that comes back waits for it.

**Cost.** The biller lists the database's directory 20 times a second. A mark waits up to 50 ms for the biller, or a second if there is none, and a window has two.

**Rejected.** A socket beside the database would spare the listing. But a killed biller leaves it there, where it breaks a copy of the directory, and its path may have only 107 bytes.

**Tests.** `TestBug4041TheLeadingBillerWritesADeliverysMark`, `TestAMarkThatABillerTookAndNeverWroteIsNotRecorded`.

**Area.** delivery
