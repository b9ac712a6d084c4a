# Bug 5008: turning the cutoff on in a quiet stall hides passed hosts and a loss

**Area.** biller

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** Nine incomplete windows named no passed host, and a declared loss was in no window.

**Cause.** A biller that waited for the watermark stored cursors that were past the cuts of open windows. After the change, those cuts were taken for empty ones, as in bug 5007.

**Fix.** No cursor passes an open window's cut, whatever the flag. One that 0.6.0 stored is given up for an earlier one. If the cell no longer has the cuts, the change waits, and the log says why.

**Cost.** In a stall, a quiet cell keeps its log from the first cut, and not only from the first event.

**Test.** `TestBug5008TheCutoffEndsAQuietStallWithTheWindowsCuts`. `TestBillsAtTheCutoffAreThoseOfTheNaiveRules` no longer excuses such windows.
