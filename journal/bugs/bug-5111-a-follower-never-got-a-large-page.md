# Bug 5111: a follower never got a large page

**Area.** delivery

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** Over a link of 800 kB/s to PostgreSQL, `bills --follow` began the same page of 43 MB again every 30 s, for ever.

**Cause.** Each read had 30 s in all, whether or not rows were coming.

**Fix.** A read ends only after 30 s with no row, and its error says so. That page now comes in 58 s.

**Cost.** A slow follower keeps its snapshot for as long as the page takes.

**Test.** `TestBug5111AReadEndsOnlyWhenTheDatabaseIsSilent`
