# A sandbox that the journal's list has dropped

It was billed across a reboot, as suspected: a tracker took it for one that had never been saved, and renewed it from its start. The cause is that of
[bug 2](bugs/bug-002-tracker-renews-across-an-outage.md).

Its take now comes back as a duplicate. If the list is incomplete, the sandbox is taken to have been renewed to within one interval of the latest that is listed, since one
tracker renewed them all. It is renewed from there to `down`, reaped, and woken. "a reboot, with the sandbox dropped from the list" in `TestATrackerSavesOnlyWhatRan` shows it.

One that is dropped and that the history leaves out has no name anywhere. It gets no reap, and is charged to the end of its lease.
