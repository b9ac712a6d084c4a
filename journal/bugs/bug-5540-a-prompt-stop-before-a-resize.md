# Bug 5540: bug 5021 remained for a stop that was recorded at once

**Area.** trackers

**Found by** a model that tried to break the fix of bug 5021 on real processes.

**Showed.** A stop that was dated 20 ms before a resize, and recorded at once, was charged a lease more.

**Cause.** The first fix let the stop keep its time, and relied on its `heard` note. A stop that no renew has overtaken got none.

**Fix.** A stop that a resize has overtaken gets the note too.

**Cost.** None that was measured.

**Rejected, and what is left.** The journal's list still has such a sandbox as running, until the next tracker starts. No bill rests on that.

**Tests.** `TestBug5540…`.
