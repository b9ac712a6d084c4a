# Bug 426: a backup that spans a restart misnamed a damaged run's events (a limit)

**How it shows.** A backup has `state` from before a restart and a segment from after it. The later run's first record is damaged in it. The backup ships, and its intact original lands that event. An epoch still holds the watermark as `damaged`, until a false loss is declared. In the shipper's test, another event of that run also landed twice.

**Found by** a tester, in the fourth fix of [276](bug-276-restore-in-place-lands-twice.md). Its fuzzer found the same stall with no damage: a `mark` from after a restart, beside a `state` and segments from before it.

**Cause.** A record named its run, but not where that began. So the run was taken to begin at its first intact record. The hole got names of the run before, which no copy has, and the other events were numbered too low. Events that only the mark counted got the same false names.

**Fix.** Each record, and the mark's receipt, has the seq after which its run began. A record behind damage now also overrules a `run-*` file from an earlier restore. [Bug 423](bug-423-an-earlier-restores-run-file.md) still landed events twice there.

**Cost.** Eight more bytes a record, and 36 in the receipt's write. Version 2 of the record has changed; no release had it.

**What remains.** A backup may have no `run-*` file for a run, no intact record of it, and a receipt from another. Nothing in it then names that run's events, so it owes them under false names. Nothing is lost or doubled. The hole's checksums could be compared with the cell's log; that was not tried.

**Tried.** The mark's own slots have no room for the run: `TestTheFullestMarkFitsItsSlot` failed.

**Tests.** `TestP6ABackupThatSpansARestartNamesTheDamagedEventsOfItsLaterRun`, `TestP6ABackupThatSpansARestartNamesADamagedRunByItsMark`, `TestP6ABackupWithALaterMarkOwesNothingThatHasLanded` and `TestP1ANewerBackupWithDamageThatIsRestoredAfterAnOlderLandsNothingAgain` failed before the fix. `TestP6ABackupThatSpansARestartAndHasNoIntactRecordOfItsLaterRunOwesNothing` shows what remains.

**Release 0.4.** What remained is a limit. `TestP6ABackupThatSpansARestartAndHasNoIntactRecordOfItsLaterRunStallsByName` shows that every event lands once, and that one epoch stalls with a remedy.
