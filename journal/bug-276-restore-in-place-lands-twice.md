# Bug 276: a backup that was restored over a journal landed its newer segments again

**Showed.** An agent was backed up, restarted, and began a new segment. After `cp -a backup/. journal/`, the events of that segment landed again: 12,100 were billed as 12,500.

**Found by** a tester.

**Cause.** Only `state` said which run had saved an event. The old one ended with the backup's run, so a later run's events got names that had never landed.

**Fix.** Each start also makes an empty file, named for its run and its first seq. A restore that leaves newer segments leaves those too, and a start adds the runs that the state lacks. Such a file goes when its run has no events in the journal.

**Cost.** A file and two syncs for each start.

**What remains.** The files are missing if release 0.2 saved the events. They can also be missing from a backup that lists the directory, copies `state`, and copies the open segment only after the agent has restarted. Copying `state` last avoids that. Naming the run in every record would close it, but the header has no room.

**Test.** `TestP1ABackupThatIsRestoredOverNewerSegmentsLandsNoneOfThemAgain`. The tester's script now bills 12,100.
