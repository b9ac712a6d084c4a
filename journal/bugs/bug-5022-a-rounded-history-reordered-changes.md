# Bug 5022: a rounded history put a change before the one that it followed

**Area.** trackers

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A start was saved at its exact time, and a history then gave its end in whole seconds. 9 s were charged for 0.3.

**Cause.** Only the journal had the start's exact time.

**Fix.** As for [bug 5020](bug-5020-a-stop-just-before-its-start.md). A history may leave out the pause before a wake, so the journal's table keeps a tracker's stopped sandboxes for a day. A change with no known predecessor moves only by what its last digits allow for rounding.

**Cost.** The table can hold up to 16,384 stopped sandboxes for a day, where it dropped them after five minutes.

**Rejected, and what is left.** If the table has had to forget the pause, a rounded wake still lands before it.

**Tests.** `TestBug5022…`.
