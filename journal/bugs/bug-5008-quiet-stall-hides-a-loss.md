# Bug 5008: turning the cutoff on in a quiet stall hides passed hosts and a loss

**Area.** biller

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** Nine incomplete windows named no passed host, and a declared loss was in no window.

**Cause.** A biller that waited for the watermark stored cursors that were past the cuts of open windows. After the change, those cuts were taken for empty ones, as in bug 5007.

**Fix.** Such a cursor is given up for an earlier one. If the cell no longer has the cuts, the change waits, and the log says why.

**Cost.** One longer reading after the change. With a short `--retain`, the flag may be unable to end a stall.

**Rejected.** I first kept every cursor before the cuts of the open windows, whatever the flag. It passed the case. But those cuts come before a returning host's whole backlog, so the position would keep all of it. A backlog that is larger than the store could then never land, even by default. I found that by reading, and did not run it.

**Test.** `TestBug5008TheCutoffEndsAQuietStallWithTheWindowsCuts`. `TestBillsAtTheCutoffAreThoseOfTheNaiveRules` no longer excuses such windows.
