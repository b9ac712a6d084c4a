# Bug 276: a backup that was restored over a journal landed its newer segments again

**Showed.** An agent was backed up, restarted, and began a new segment. After `cp -a backup/. journal/`, the events of that segment landed again: 12,100 were billed as 12,500.

**Found by** a tester.

**Cause.** Only `state` said which run had saved an event. The old one ended with the backup's run, so a later run's events got names that had never landed.

**Fix.** Each start also makes an empty file, named for its run and its first seq. A restore that leaves newer segments leaves those too, and a start adds the runs that the state lacks. Such a file goes when its run has no events in the journal.

**Cost.** A file and two syncs for each start.

**The second fix.** The files are missing if release 0.2 saved the events, and from a backup that lists the directory and copies `state` before a restart, and the open segment after it. The cell has such events in the same epoch and at the same seqs, under other names. So a recall now compares the events that a start found there with those (`misnamed.go`): by the epoch's checksum if the journal reaches that far, and otherwise one by one. It does so whatever `mark` and `recalled` say has been read, as those can be newer than `state`. That fits the tester's mixed backup, where events with ids landed twice too; its seed was not run again.

**Its cost.** An event with no id is taken for a repeat if a copy landed one with the same content and time at the same seq, and its journal has restarted since it was saved.

**The third fix.** They still landed twice if the backup shipped them first, or had taken an epoch of its own, since they were then at other seqs. But the backup's names are no accident: they go on from where the run before ended. So the leader looks for a run that has ended in one table and goes on in another, and tells the journal where its events would then have landed (`intake/aliases.go`). The recall compares them with those. It costs a field in the welcome, and the earlier cost now holds for the first events of a restored journal's present run too.

**The fourth fix.** Such events still landed twice once the log had expired. All of this came of guessing a fact that was kept apart from the events, so each record now ends with the id of the run that saved it. A start adds the runs of the open segment's records that the state lacks, and the backup is then just like a snapshot. Compaction and shifts keep the id, and join no records of two runs.

**Its cost.** Eight bytes a record, and a version 2 of the record. Release 0.2 cannot read it, but could not go back on such a journal in any case.

**What remains.** Records of release 0.2 name no run. Their events still land twice if the log no longer has them, and the epoch went on past the backup or their ids are local. An original whose later image took over leaves the same tables, and its events must land. A checksum after each run's first event would tell most of those apart. It was not built: an image that begins with a retry of its original's next event has the same one, and the original would then give up events that land today.

**Tried.** Beginning a segment in each run closes the first case, unless the open segment is empty. But most restores in place then leave newer segments beside an old `state` and `mark`, which changed a test of the witness and a transcript, and there was no time to fuzz that.

**Tests.** `TestP1ABackupThatIsRestoredOverNewerSegmentsLandsNoneOfThemAgain` and `TestP1ABackupThatSpansARestartLandsNothingAgain`. The tester's script now bills 12,100. The third fix has `TestP1ABackupThatSpansARestartAndShipsBeforeItsOriginalLandsNothingTwice` and `TestP1ABackupThatSpansARestartAndIsOvertakenLandsNothingTwice`. Those tests now take the runs out of the backup's records, so that they still reach the comparison. The fourth has `TestP1ABackupThatSpansARestartAndOutlastsTheLogLandsNothingTwice`, and `TestP1ABackupOfAnEarlierReleaseThatOutlastsTheLogLandsNothingTwice` shows what remains.

**Release 0.4.** A recall now notes which places the log still had. An inherited event whose record names no run, whose place the log has lost, and which the checksum does not vouch for is owed, so the epoch stalls as `damaged`. An image of release 0.2 whose events never landed stalls too, and its loss is then real, but declared. The expected failure is now a plain test. An event whose twin landed at another seq is not covered, as the cell can point to that place only while it has the log.

**Twins at other seqs.** That last sentence was wrong: the cell works out those places from its tables of runs, which outlast the log. Events whose other place the log has lost are now owed too. `TestP1EventsOfAnEarlierReleaseWhoseTwinsHaveLeftTheLogLandOnce` landed them twice before, whichever copy came first.
