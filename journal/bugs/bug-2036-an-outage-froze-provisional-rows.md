# Bug 2036: an outage froze provisional rows for twenty times its length

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** A minute after PostgreSQL had been down for 5 s, `bills --provisional` still gave the rows from before.

**Cause.** The biller rested twenty times as long as its last preview took, and a preview that reads history waits out an outage.

**Fix.** A rest is at most twice the last one. That also covers a pause of the process, or a wait for pages that are being written, which subtracting the database's time would not.

**Cost.** A biller whose previews take 3 s makes five more of them after it starts.

**Test.** `TestBug2036OnlyPreviewsThatStaySlowEarnALongRest`.
