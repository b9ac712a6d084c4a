# Bug 560: two trackers on one Go journal each renew what the other has ended

**Showed.** This is bug 501 inside one process. A daemon called `Track` again without closing its first tracker, which went on renewing a sandbox that the second had ended.

**Fix.** A journal's list names the journal, also through a wrapper. A new tracker fences the earlier tracker of that journal, and waits until it can append no more.

**Test.** `TestASecondTrackerFencesTheFirst`.
