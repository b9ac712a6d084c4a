# Bug 520: listings of open windows were short, with exit status 0

**Showed.** `--explain` printed nothing for an open window. `--provisional --to` left out the windows after the first 64 open ones.

**Fix.** `--explain` exits 1 if it has no stay to print and the range, or the tenant's usage, is in open windows. `--provisional --to` exits 1 if a window before `--to` has begun and has no provisional rows, which also covers a biller that has stopped. A new window gets 10 s. With no `--to` that is a note on stderr, since the manual has always given the limit.

**Tests.** `TestAListingOfOpenWindowsIsWholeOrAnError`, `TestExplainIsRefusedBeforeAnyWindowHasClosed`.
