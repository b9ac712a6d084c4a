# Bug 2039: a lease that outlasted retention was free, and not listed

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** A disk had a lease of a year. Retention dropped its claim, and a new database charged nothing for it and said nothing.

**Cause.** Only sandboxes with a retained event were listed.

**Fix.** Nothing that is left can say whether such a sandbox exists. So the first window of a database that begins after retention has one `before_history` entry with no tenant, and every later range names it.

**Cost.** Every invoice from such a database has that warning, for good.

**Test.** `TestBug2039TheFirstWindowAfterRetentionSaysThatALongLeaseMayBeFree`, and `TestBug2039EveryLaterInvoiceSaysThatALongLeaseMayBeFree`.
