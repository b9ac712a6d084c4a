# Bug 2284: a writer that is never idle frees no pages

**Found by** a model that read the biller's writer.

**Shows.** While each commit takes longer than a window lasts, table `pages` only grows: from 4 files to 34 in 30 windows. A restart must then bill the whole transcript. It takes windows of seconds and a slow database. No bill is wrong.

**Cause.** Windows go first. So the saved state that would replace the transcript is never written, and nothing is swept.

**What failed.** A sweep after each write, once one had been due for a minute, left 29 files, since none was garbage yet. The saved state must be allowed to pass waiting windows too.

**Fix.** The state's pages are [streamed beside the commits](../1420-pages-go-beside-the-commits.md). A checkpoint whose pages are stored goes before the windows that came after it, and a sweep that has been due for a minute goes before them all.

**Test.** `TestBug2284AWriterThatIsNeverIdleFreesItsTranscripts`.
