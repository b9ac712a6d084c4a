# Bugs

Each entry says how a bug showed, its cause, its fix and its tests. A bug is open while it is among the [known issues](../../docs/known-issues.md). Its test is the first in its entry that still exists, and its area is that test's, unless the entry names one.

`go test ./internal/testing/lint -run TableOfBugs -update` writes this table.

| Bug | Area | Status | Symptom | Test |
| --- | --- | --- | --- | --- |
| [1](bug-001-tracker-clock-steps.md) | trackers | closed | The tracker counted time by the wall clock | `TestATrackerBillsWhatRanThroughAnyTrouble` |
| [2](bug-002-tracker-renews-across-an-outage.md) | trackers | closed | A tracker's start renewed across an outage | `TestATrackerBillsWhatRanThroughAnyTrouble` |
| [3](bug-003-tracker-no-grant.md) | trackers | closed | A missing grant blocked a tracker |  |
| [4](bug-004-tracker-second-meter.md) | trackers | closed | A second meter with the same time was confirmed and dropped | `TestAChangesIDIsFixed` |
| [5](bug-005-tracker-renews-the-dead.md) | trackers | closed | A tracker renewed sandboxes that had stopped | `TestATrackerBillsWhatRanThroughAnyTrouble` |
| [6](bug-006-python-refusal-takes-effect.md) | trackers | closed | A change that Python refused took effect | `test_a_refusal_changes_nothing` |
| [7](bug-007-tracker-restart-drops-time.md) | trackers | closed | A tracker's restart left time unbilled |  |
| [8](bug-008-tracker-late-resize.md) | trackers | closed | A late resize was charged at the old size | `TestATrackerTakesUpAHistory` |
| [9](bug-009-a-slow-clocks-time.md) | agent | closed | a slow clock's time was believed after its correction | `TestP9ATimeFromAnEarlierSpellIsShiftedWithIt` |
| [10](bug-010-five-minutes-never-ended.md) | agent | closed | the five minutes after a correction never ended | `TestP9AHoldHoursAfterACorrectionKeepsItsTime` |
| [11](bug-011-a-right-time-was-shifted.md) | agent | closed | a right time was shifted | `TestP9ATimeFromBeforeAPauseIsNotShiftedByIt` |
| [12](bug-012-late-retry-by-a-wrong-clock.md) | agent | closed | a late retry by a clock known to be wrong | `TestP9ALateEventByAWallClockKnownToBeWrongKeepsItsTime` |
| [13](bug-013-no-room-for-the-first-time.md) | agent | closed | a full event lost its true time | `TestP9AnEventWithNoRoomForItsFirstTimeIsBilledAtItsTrueTime` |
| [14](bug-014-a-paused-cell-lent-its-time.md) | checks | closed | a paused cell outvoted right clocks | `TestP9APausedCellDoesNotOutvoteARebootedHost` |
| [15](bug-015-a-retry-revived-a-dead-sandbox.md) | agent | closed | a retry revived a sandbox that a reboot had ended | `TestP9ARetryFromBeforeARebootRevivesNothing` |
| [16](bug-016-frontier-by-an-unproven-clock.md) | store | closed | the frontier went by an unproven clock | `TestP10TheFrontierPassesNoAbsentHostByATimeThatIsNotProven` |
| [17](bug-017-the-watchdog-killed-a-long-shift.md) | agent | closed | the watchdog killed a long shift | `TestP1ALongBacklogIsShiftedInStepsWhileAppendsGoOn` |
| [18](bug-018-a-retry-on-another-journal.md) | agent | closed | a retry on a restored or new journal landed again |  |
| [19](bug-019-forgotten-ids.md) | agent | closed | a retry with a time was saved twice | `TestP1ASlowClockLetsNoForgottenIDThrough` |
| [20](bug-020-ids-fill-a-small-journal.md) | agent | closed | single appends filled a small journal for good | `TestSingleAppendsWithIDsNeverFillASmallJournal` |
| [21](bug-021-a-full-disk-cannot-rewrite.md) | agent | closed | a backlog that filled its disk never landed |  |
| [22](bug-022-clone-after-the-log-expired.md) | agent | closed | a clone's events were taken for landed | `TestP1ACloneThatHasRestartedOwesWhatTheExpiredLogCannotShow` |
| [23](bug-023-copies-reuse-a-seq.md) | agent | **open** | two copies used one seq (fixed for exported ids at level 2) | `TestP1AnUnsureEventThatWasNotBilledKeepsItsPlace` |
| [24](bug-024-retire-beside-another-epoch.md) | agent | closed | a host retired, and its other journal had not | `TestP6RetireFailsWhileAnotherJournalOfTheHostHasNotLeft` |
| [25](bug-025-adopter-trims.md) | agent | closed | an adopter trimmed by its own defaults | `TestAnAdopterKeepsWhatTheAgentWasToldToKeep` |
| [26](bug-026-out-of-use-fences-first.md) | agent | closed | an out-of-use disk could not land in a cell that had forgotten it | `TestP1ADiskThatIsOutOfUseLandsInARecoveredCellThatForgotItsHost` |
| [27](bug-027-wait-landed.md) | agent | closed | WaitLanded vouched for damaged events | `TestP1WaitLandedFailsWhileDamagedEventsAreOwed` |
| [28](bug-028-fence-if-idle.md) | agent | closed | a fence without --force sealed a busy host | `TestP6AFenceIfIdleWaitsForTheSandboxesOfAHostThatWasAway` |
| [29](bug-029-grants-turned-off.md) | agent | closed | turning grants off broke their promise | `TestP10AHostThatTurnsGrantsOffKeepsToThemUntilItHasAllTenants` |
| [30](bug-030-a-released-grant-revived.md) | agent | closed | a flipped bit brought back a released grant |  |
| [31](bug-031-grants-over-the-limit.md) | agent | closed | a host asked for more grants than the store allows | `TestAHostThatLosesAFullTableOfGrantsShipsForOtherTenants` |
| [32](bug-032-one-witness-was-overruled.md) | store | closed | Two old disks outvoted a witness | `TestP7OneWitnessStallsACellWhoseMajorityIsOld` |
| [33](bug-033-a-leader-short-of-space.md) | store | closed | A leader that was short of space kept the lead | `TestALeaderNearItsReserveHandsOverToARoomierReplica` |
| [34](bug-034-a-full-follower-never-freed.md) | store | closed | A full follower never freed its disk | `TestAFullFollowerFreesWhatTheLeaderHasDropped` |
| [35](bug-035-a-full-disk-kept-the-lead.md) | store | closed | A full disk won an election and kept the lead | `TestAFullDiskThatWinsAnElectionHandsOver` |
| [36](bug-036-a-hung-early-write.md) | store | closed | A write that hung ahead of its sync went unnoticed | `TestALeaderWhoseEarlyWriteHangsHandsOver` |
| [37](bug-037-a-hung-follower-pinned-retention.md) | store | closed | A follower with a hung disk pinned retention | `TestAFollowerWithAHungDiskServesNobodyAndHoldsNothingBack` |
| [38](bug-038-a-pause-delayed-an-election.md) | store | closed | A pause delayed an election by over 45 s | `TestAPauseDelaysNoLaterCampaign` |
| [39](bug-039-a-leader-that-could-not-replicate.md) | store | closed | A leader that could not replicate kept the lead | `TestALeaderThatCannotSendEntriesStepsDown` |
| [40](bug-040-wide-events-exhausted-a-replica.md) | store | closed | Legal events exhausted every replica | `TestAnEntryOfWideEventsIsLimitedByWhatItDecodesTo` |
| [41](bug-041-untaken-replies.md) | store | closed | Untaken replies held memory, and a paused stream a turn | `TestUntakenPartsOfABackupAreFewAndHaveADeadline` |
| [42](bug-042-removing-a-stranger.md) | store | closed | `cell remove` of an address that was no member succeeded | `TestOnlyAnAddressThatWasAMemberCanBeRemoved` |
| [43](bug-043-a-recovery-could-not-be-corrected.md) | operating | closed | A recovery's watermark and bills could not be corrected | `TestP7ASlipInARecoveryIsCorrectedAndNothingIsBilledTwice` |
| [44](bug-044-bills-from-a-standby.md) | operating | closed | A recovery read its bills from a standby | `TestP7ARecoveryTakesNoBillsFromAStandbyThatLags` |
| [45](bug-045-a-drill-stopped-the-cell.md) | operating | closed | A recovery on a stray replica stopped a live cell | `TestADrillCannotRecoverACellThatServes` |
| [46](bug-046-a-restore-deleted-files.md) | operating | closed | A restore deleted other people's files | `TestNeitherARestoreNorAReplicaChangesADirectoryThatIsInUse` |
| [47](bug-047-a-survivor-that-was-copying.md) | store | closed | A survivor that was copying the log was refused | `TestP1ASurvivorThatWasCopyingRecoversFromWhatItHadBefore` |
| [48](bug-048-archive-keeps-abandoned-life.md) | archive | closed | The archive kept an abandoned life | `TestARestoreGivesThePresentLifeAfterARecoveryIsDoneAgain` |
| [49](bug-049-archive-unmounted.md) | archive | closed | The archiver wrote under an empty mount point | `TestAnArchiverStopsWhileItsVolumeIsUnmounted` |
| [50](bug-050-verify-passes-damage.md) | archive | closed | `archive verify` passed damage | `TestEveryFlippedBitOfAWindowOrItsManifestIsFound` |
| [51](bug-051-a-migration-was-overcharged.md) | biller | closed | an ordinary migration was overcharged | `TestP9TheRulesChargeNoMoreThanRan` |
| [52](bug-052-migration-within-the-skew-of-its-claim.md) | biller | closed | a migration within the skew of its claim was billed at the claim's size |  |
| [53](bug-053-a-late-stop-among-strays.md) | biller | closed | a late stop between two renews was not taken back | `TestP9AStandInChangesNothing` |
| [54](bug-054-across-the-upgrade-from-0.1.md) | biller | closed | sandboxes that ran across the upgrade from 0.1 were billed wrongly | `TestP9WhatRunsAcrossAnUpgradeFromRelease01IsBilledFromTheLog` |
| [55](bug-055-host-in-a-dropped-cell.md) | operating | closed | A host enrolled in a dropped cell | `TestP7ADroppedCellRefusesNewHostsAndReturningDisks` |
| [56](bug-056-follower-misses-rows-of-0.1.md) | biller | closed | A follower was never given the rows of 0.1 | `TestP7AFollowerOfCommitsIsGivenTheRowsOfFormat2` |
| [57](bug-057-commit-numbers-repeat.md) | biller | closed | Commit numbers repeated after a restore | `TestP7AFollowerOfCommitsMissesNoRowAfterARestore` |
| [58](bug-058-bills-short-after-failover.md) | biller | closed | `bills` printed too little across a failover | `TestBillsFailsIfTheDatabaseGoesBackWhileItPrints` |
| [59](bug-059-from-and-a-dropped-claim.md) | biller | closed | with --from, a sandbox whose claim had expired was billed nothing, silently | `TestP9ASandboxWhoseBeginningWasDroppedIsUnresolved` |
| [60](bug-060-bills-over-left-out-windows.md) | biller | closed | `bills --to` passed over windows that were left out | `TestBillsRefusesARangeWithWindowsThatWereLeftOut` |
| [61](bug-061-billers-overtake-each-other.md) | biller | closed | Two billers overtook each other for ever | `TestTwoBillersCloseAWindowBehindABacklog` |
| [62](bug-062-full-store-waits-for-biller.md) | biller | closed | A full store and its biller waited for each other | `TestABillerThatCatchesUpLetsAFullCellFreeTheClosedWindows` |
| [63](bug-063-longest-name-late-stop.md) | readers | closed | A late stop for the longest name ended billing | `TestAStreamTakesTheLongestNamesAndRefusesLongerOnes` |
| [64](bug-064-restart-in-a-resealed-window.md) | biller | closed | A restart inside a resealed window always failed | `TestBillingGoesOnAfterARestartInsideAResealedWindow` |
| [65](bug-065-many-value-names.md) | biller | closed | value names that never repeat held every bill | `TestAWindowWithHalfAMillionValueNamesClosesSoon` |
| [66](bug-066-wide-events-pass-memory.md) | readers | closed | Wide events took the biller past `--memory` | `TestAFrameOfWideEventsIsLimitedByWhatItDecodesTo` |
| [67](bug-067-a-reused-name-costs-more-with-age.md) | biller | **open** | a name that is used again and again cost more as it aged (partly fixed) | `TestAnHourOfAReusedNameCostsTheSameAtAnyAge` |
| [68](bug-068-requests-with-no-retry.md) | biller | closed | Opening and pinning had no retry or time limit | `TestABillerStartsWhicheverReplyIsLost` |
| [69](bug-069-publication-stalls-by-tenant.md) | biller | closed | A publication of all tables stalled `--by-tenant` | `TestTenantsAreClosedUnderAPublicationOfAllTables` |
| [70](bug-070-client-encoding.md) | biller | closed | A role's `client_encoding` garbled names | `TestNamesAreSentAsUTF8WhateverTheRoleSays` |
| [71](bug-071-view-stops-upgrade.md) | biller | closed | A user's view stopped the upgrade of a SQLite file | `TestAUsersViewOnBillsOutlivesTheUpgradeOfAFile` |
| [72](bug-072-lost-parts-not-logged.md) | biller | closed | A failover that lost only parts logged no error | `TestP10ADatabaseThatLosesOnlyPartsIsReportedAndFollowed` |
| [73](bug-073-standby-dies-at-drop.md) | biller | closed | Dropping a cell ended a standby that had added it | `TestADroppedCellIsToldSoAndEndsNoBillerThatOnceAddedIt` |
| [74](bug-074-advice-that-skipped-events.md) | operating | closed | The advice after `read --to` skipped events | `TestGoingOnAsAReadAdvisesGivesEachEventOnce` |
| [75](bug-075-a-filter-that-did-not-parse.md) | readers | closed | A filter that did not parse was dropped | `TestAQueryThatWouldLoseAParameterIsRefused` |
| [76](bug-076-a-range-at-the-edge-of-retention.md) | readers | closed | A range at the edge of retention was read in part | `TestARangeOfTimesIsWholeOrExpiredWhereverRetentionEnds` |
| [77](bug-077-a-partial-export-was-put-in-place.md) | operating | closed | A partial export was put in place | `TestAFollowerThatIsStoppedShortOfItsEndFailsAndKeepsTheOldFile` |
| [78](bug-078-one-replicas-word-on-expiry.md) | readers | closed | One replica's word was taken for expiry | `TestWhatOneReplicaStillRetainsIsServed` |
| [79](bug-079-an-unsealed-loss-was-not-listed.md) | readers | closed | An unsealed window with only losses was not listed | `TestUnsealedWindowsWithOnlyLossesAreListed` |
| [80](bug-080-python-kept-to-an-empty-replica.md) | trackers | closed | A Python `Cell` kept to an empty replica | `test_an_empty_replica_is_passed_over` |
| [81](bug-081-commands-against-a-0.1-cell.md) | operating | closed | The commands misread a cell of release 0.1 |  |
| [82](bug-082-the-package-had-an-old-number.md) | operating | closed | The package had the number of the release before | `TestTheChangelogBeginsWithAVersionAboveEveryEarlierOne` |
| [83](bug-083-config-files-were-misread.md) | operating | closed | Config files were misread in silence | `TestFlagsComeFromLineVariableAndFile` |
| [84](bug-084-journal-landed-did-nothing.md) | operating | closed | `journal landed` did nothing, and exited 0 | `TestJournalLandedIsNoCommand` |
| [85](bug-085-revoked-keeps-connection.md) | access | closed | A revoked operator kept its connection | `TestARevokedClientLosesEveryConnection` |
| [86](bug-086-revocation-silently-dropped.md) | access | closed | A lost or damaged `crl.pem` let revoked certificates back in | `TestARevocationOutlastsItsFileAndItsProcess` |
| [87](bug-087-revoked-replica-still-trusted.md) | access | closed | Clients went on trusting a revoked replica | `TestAClientLeavesAServerThatItNoLongerTrusts` |
| [88](bug-088-replica-acts-as-operator.md) | access | closed | Any replica's certificate could act as an operator | `TestOnlyAMemberNamesACallerAndOnlyOnAForwardedRoute` |
| [89](bug-089-revoked-key-signed-again.md) | access | closed | Signing an old request certified a revoked key | `TestARevokedKeyIsNeverSignedAgain` |
| [90](bug-090-password-in-error.md) | biller | closed | A password with a bare `/` was printed | `TestAPasswordIsNeitherPrintedNorAFileName` |
| [91](bug-091-rescue-example-loses-intact-disk.md) | archive | closed | The example program gave up an intact disk | `TestP6TheExampleProgramGivesUpOnlyTheEpochWhoseDiskIsDestroyed` |
| [92](bug-092-rescuer-acts-on-a-host-that-is-up.md) | store | closed | The rescuer acted on hosts that were up | `TestAHostThatIsTurnedAwayIsUpAndSaysWhy` |
| [93](bug-093-rescuer-hangs-on-a-disk.md) | operating | closed | A disk that hung kept a turn of the rescuer's | `TestADiskThatHangsCostsTheRescuerOneTimeout` |
| [94](bug-094-a-stale-replica-silenced-alerts.md) | operating | closed | One stale replica silenced the alerts for a dead biller | `TestADeadBillerRaisesItsAlertsThoughOneReplicaIsStale` |
| [95](bug-095-archiver-restarts-unnoticed.md) | archive | closed | No alert for an archiver that restarted through an outage | `TestAnArchiverThatStartsInAnOutageWaitsAndSaysSo` |
| [96](bug-096-first-window-unwatched.md) | operating | closed | A new database that could not take its first window looked healthy | `TestANewDatabaseThatCannotTakeItsFirstWindowIsNotHealthy` |
| [97](bug-097-a-hold-keeps-every-tenant.md) | operating | closed | A host with a hold was said to keep one tenant waiting | `TestAHostWithAHoldIsNotSaidToKeepOnlyItsOwnTenantsWaiting` |
| [98](bug-098-wrong-remedies.md) | operating | closed | Remedies that did not work | `TestEveryCommandThatStatusGivesToConfirmARecoveryRuns` |
| [99](bug-099-false-alarms-on-the-pages.md) | operating | closed | False alarms on the pages | `TestADroppedCellThatIsShutDownHoldsNothingAfterTheBillerRestarts` |
| [100](bug-100-bills-lost-after-failed-sync.md) | biller | closed | A failed sync lost later windows in a power cut | `TestABillerWritesTheLogAgainBeforeItAddsToIt` |
| [101](bug-101-a-failed-read-gives-up-events.md) | agent | closed | events were given up for reads that failed once | `TestP1EventsThatCouldNotBeReadAreKeptAndLandOnceTheyCan` |
| [102](bug-102-a-failed-read-wipes-a-replica.md) | store | closed | a failed read made a replica delete its log | `TestP3ReadsThatFailAtAStartLoseNoEntry` |
| [103](bug-103-a-failed-read-blanks-the-mark.md) | agent | closed | a failed read of the mark was written back as zeros | `TestP1AStartWhoseReadsFailChangesNothingThatItCouldNotRead` |
| [104](bug-104-ids-lost-to-a-failed-call.md) | agent | closed | a failed sync or read lost ids | `TestP1ASyncOfTheIDsThatFailedIsNotDoneByTheNext` |
| [105](bug-105-an-export-lost-in-a-power-cut.md) | operating | closed | A power cut brought an older export back | `TestAnExportSucceedsOnlyOnceItsNameIsSynced` |
| [106](bug-106-renewal-breaks-the-pair.md) | access | closed | A renewal that failed broke the old pair | `TestARenewalThatFailsLeavesTheOldPair` |
| [107](bug-107-ping-and-a-hung-disk.md) | agent | closed | `TestPingNoticesAHungDisk` failed now and then | `TestPingNoticesAHungDisk` |
| [108](bug-108-the-agent-took-65-mib.md) | operating | closed | the agent took 65 MiB | `TestTheAgentStaysIn64MiBAtEveryLimit` |
| [109](bug-109-copy-enrols-late.md) | agent | closed | a test looked before a copy had enrolled | `TestP1ACopyComparesWhatItSharesWithTheLog` |
| [110](bug-110-ids-unchecked.md) | checks | closed | the simulation made no retry that could fail |  |
| [110](bug-110-times-unchecked.md) | checks | closed | the simulation did not hold times to the truth | `TestP9` |
| [111](bug-111-seeds-that-misdated.md) | checks | closed | fresh seeds with the biller failed | `TestP7AndP9` |
| [120](bug-120-confirmed-with-a-host-forgotten.md) | operating | closed | A recovery was confirmed though the bills named a forgotten host | `TestP6ARecoveryIsNotConfirmedWhileTheBillsNameAHostThatItForgot` |
| [121](bug-121-names-given-up.md) | biller | closed | The biller gave up on a window's names after ten seconds | `TestACellThatWasAwayAfterACloseIsAskedForTheNamesAgain` |
| [122](bug-122-archive-shows-the-unbilled-version.md) | operating | closed | Queries of the archive found a version of a window that was never billed | `TestQueriesOfTheArchiveFindTheVersionOfAWindowThatWasBilled` |
| [123](bug-123-bills-with-a-long-tenant.md) | operating | closed | The bills were refused for a held tenant with a long name | `TestBillsCanHoldATenantWithTheLongestName` |
| [124](bug-124-damage-on-the-only-survivor.md) | store | closed | damage on the only survivor blocked reads (partly fixed) | `TestP1ARecoveryFromAnotherAnchorDropsOneThatWasWorkedOutFromLaterEntries` |
| [125](bug-125-a-destroyed-cell-cannot-be-dropped.md) | biller | closed | A cell that was destroyed with no archive could not be dropped | `TestDroppingACellThatWasDestroyed` |
| [126](bug-126-an-abandoned-life-served-again.md) | store | closed | An abandoned life served again | `TestP4AnAbandonedLifeNeverServesAgain` |
| [127](bug-127-anothers-advertised-address.md) | store | closed | A replica with another's `--advertise` had the healthy one dropped | `TestAReplicaThatAdvertisesAnothersAddressDisturbsNobody` |
| [128](bug-128-tracker-times-shifted-twice.md) | trackers | closed | a tracker's true times were corrected again | `TestATrackerBillsWhatRanThroughHardStarts` |
| [129](bug-129-stop-in-flight.md) | trackers | closed | a stop that was in flight at a tracker's start was undone | `TestATrackerTakesUpAHistory` |
| [130](bug-130-refused-meter-billed.md) | trackers | closed | a refused meter was billed at the next start | `TestATrackerTakesUpAHistory` |
| [131](bug-131-long-history.md) | trackers | closed | a Python tracker could not start with a long history | `TestATrackerTakesUpAHistory` |
| [132](bug-132-a-hold-of-a-lost-spell.md) | agent | closed | a hold of a lost spell landed in the future | `TestP9AHoldOfALostSpellIsNotTakenForAnothers` |
| [133](bug-133-a-clock-from-before-enrolment.md) | agent | closed | a clock from before enrolment was forgotten | `TestP9ATimeFromBeforeEnrolmentKeepsItsClock` |
| [134](bug-134-unresolved-with-no-tenant.md) | biller | closed | `bills --unresolved --tenant` hid an entry with no tenant | `TestAnUnresolvedEntryWithNoTenantIsPrintedForEveryTenant` |
| [135](bug-135-unresolved-before-first-scrape.md) | biller | closed | `PlimsollBillUnresolved` missed a window that closed before the first scrape | `TestWhatWasLeftUnresolvedShowsAtTheFirstScrape` |
| [136](bug-136-mixture-after-another-client.md) | biller | closed | A backup mixed with a log passed once another client had opened it | `TestAMixtureIsRefusedAfterAnotherClientHasEmptiedItsLog` |
| [137](bug-137-time-limit-never-falls.md) | biller | closed | The limit on a request to the database never fell | `TestTimeoutsThatHavePassedDoNotLengthenTheNext` |
| [138](bug-138-resealed-window-with-no-row.md) | biller | closed | A resealed window with no row had the database refused | `TestAResealedWindowWithEventsAndNoRowIsNoContradiction` |
| [139](bug-139-drop-never-logged.md) | biller | closed | `dropped a cell` could go unlogged | `TestADropIsLoggedEvenIfItsCommitIsNotHeardOf` |
| [140](bug-140-a-copy-keeps-failed-reads.md) | agent | closed | `adopt --out-of-use` kept zeros for reads that failed once |  |
| [141](bug-141-shifted-past-the-true-time.md) | agent | closed | a spell was shifted past its true time | `TestP9StampsBelowTheFloorAreShiftedNoFurtherThanTheirTrueTimes` |
| [142](bug-142-slow-boot-new-start.md) | trackers | closed | after a slow boot, a new start was taken for one from before the outage | `TestATrackerBillsWhatRanThroughHardStarts` |
| [143](bug-143-a-very-slow-clocks-time-was-refused.md) | agent | closed | a time from a very slow clock was refused | `TestP9ATimeOfAVerySlowClockIsNotTooLate` |
| [144](bug-144-a-small-step-back.md) | agent | closed | a small step back lost a whole run | `TestP9SmallStepsOfAnUncheckedClockDoNotAddUp` |
| [145](bug-145-a-time-taken-for-an-old-clocks.md) | checks | closed | a caller's time was taken for an old clock's | `TestP10` |
| [146](bug-146-a-current-biller-was-behind.md) | biller | closed | A current biller was listed as up to 5 s behind | `TestACellIsToldOfEachCloseAtOnce` |
| [147](bug-147-a-given-up-recovery-stranded-hosts.md) | store | closed | A recovery that was given up stranded its hosts | `TestP1ReplicasThatReturnDuringARecoveryWaitForIt` |
| [148](bug-148-a-mixed-cell.md) | store | closed | A replica of 0.2 panicked in a mixed cell | `TestAMixedCellIsRefusedByItsVersions` |
| [149](bug-149-tracker-guessed-at-its-history.md) | trackers | closed | a tracker acted on guesses about its history | `TestATrackerBillsWhatRanThroughHardStarts` |
| [150](bug-150-a-small-step-corrected-right-times.md) | agent | closed | a small step corrected right times | `TestP9ASmallStepOfAnUncheckedClockCorrectsNoLaterTime` |
| [151](bug-151-a-boot-that-dated-nothing.md) | agent | closed | a boot that dated nothing moved an earlier one | `TestP9ABootThatDatedNothingMovesNoEarlierOne` |
| [152](bug-152-a-duplicate-of-141.md) | agent | closed | a duplicate of bug 141 |  |
| [153](bug-153-shifted-with-a-misled-cell.md) | agent | closed | right times were shifted with those of a misled cell | `TestP9ARightTimeIsNotShiftedWithThoseOfAMisledCell` |
| [154](bug-154-two-copies-date-a-lost-boot.md) | checks | closed | two copies of a journal date one lost boot differently | `TestP9` |
| [155](bug-155-a-retry-gave-the-moved-time.md) | agent | closed | after a power cut, a retry gave the time that its event was moved to | `TestP1ARetryOfAShiftedEventGivesTheFirstResultAfterAPowerCut` |
| [156](bug-156-a-fast-clocks-retry.md) | checks | closed | a retry that a fast clock had dated was saved twice | `TestP9` |
| [157](bug-157-a-shifted-stamp-billed-again.md) | agent | closed | a stamp that a copy had shifted was billed again | `TestP7WithoutTheBillsAStampThatACopyShiftedIsNotBilledAgain` |
| [158](bug-158-a-hung-archive-looked-ready.md) | archive | closed | An archive volume that hung looked ready | `TestAVolumeThatHangsIsNotReadyAndALongUploadIs` |
| [159](bug-159-declared-lost-after-a-pause.md) | store | closed | A running host was declared lost after the replicas were paused | `TestALeadersOwnPauseMakesNoHostLost` |
| [160](bug-160-replaced-journal-no-renews.md) | trackers | closed | a tracker on a replaced journal made no renews before an unsaved change | `TestATrackerTakesUpAHistory` |
| [161](bug-161-restored-journal-reaps.md) | agent | closed | a tracker on a restored journal reaped sandboxes at the time of the backup | `TestABackupsListIsBehindUntilItHasRecalledItsOriginal` |
| [162](bug-162-new-journal-bills-outage.md) | trackers | closed | a tracker on a new journal billed its machine's outage | `TestATrackerTakesUpAHistory` |
| [163](bug-163-old-reap-refused.md) | trackers | closed | a tracker's last reap was refused for its age | `TestABackfillTakesNoOldEventThatCouldBeBilledTwice` |
| [164](bug-164-a-holds-token-has-no-age.md) | agent | closed | a hold's token skipped the check of age | `TestP1AHoldsTokenLetsNoForgottenIDThrough` |
| [165](bug-165-no-room-to-carry.md) | agent | closed | a full disk could not carry its backlog to a new epoch | `TestP1ABacklogThatFillsTheDiskLandsUnderANewEpoch` |
| [166](bug-166-a-dropped-sandboxs-stop.md) | agent | closed | an undated stop of a dropped sandbox was billed across a reboot |  |
| [167](bug-167-list-mixed-two-clocks.md) | trackers | closed | the list mixed two clocks after an unchecked boot | `TestATrackerBillsWhatRanThroughHardStarts` |
| [168](bug-168-a-restore-left-a-gap-in-the-archive.md) | archive | closed | A restore left a gap in the archive's windows | `TestARestoreGivesThePresentLifeAfterARecoveryIsDoneAgain` |
| [169](bug-169-corrected-while-cut-off.md) | trackers | closed | a tracker renewed from a clock that had since been corrected | `TestATrackerBillsWhatRanThroughHardStarts` |
| [170](bug-170-late-wake-old-size.md) | trackers | closed | a late wake was charged at the old size | `TestATrackerTakesUpAHistory` |
| [171](bug-171-a-replay-ended-a-later-run.md) | agent | closed | a replay let a late stop end a later run | `TestP9AStopFromBeforeARebootEndsNoLaterRunWhenItIsReplayed` |
| [172](bug-172-a-failed-sync-lost-a-spell.md) | agent | closed | a sandbox was ended by the reboot before it began | `TestP9AClaimWhoseSyncFailedIsNotEndedByTheRebootBeforeIt` |
| [173](bug-173-a-stray-spell-spoilt-a-shift.md) | agent | closed | a stray spell made an exact shift a guess | `TestP9AStraySpellMovesNoSpellOfThisBoot` |
| [174](bug-174-unsaved-stop-by-a-wrong-clock.md) | trackers | closed | an unsaved stop that a wrong clock dated got too many renews or none | `TestATrackerBillsWhatRanThroughHardStarts` |
| [175](bug-175-tally-exits-on-expiry.md) | operating | closed | `tally` exited if its certificate expired before its first read | `TestTheBillerOutlastsItsCertificate` |
| [176](bug-176-a-stale-list-after-a-full-disk.md) | agent | closed | after a full disk, a restart listed stopped sandboxes | `TestP9TheListOutlastsAFullDisk` |
| [177](bug-177-old-damage-refuses-new-retries.md) | agent | closed | old damage and a later power cut refused the newest retries | `TestAPowerCutLongAfterDamageShortensNoHorizon` |
| [178](bug-178-a-wrong-clock-that-returned.md) | trackers | closed | a tracker took a wrong clock's return for the right time | `TestP9AWrongClockThatReturnsDatesNoChange` |
| [179](bug-179-the-sent-time-was-lost.md) | agent | closed | an event that was corrected and then moved lost the time that was sent | `TestP9AnEventThatIsCorrectedAndThenMovedKeepsTheTimeThatWasSent` |
| [180](bug-180-from-hides-a-dropped-claim.md) | biller | closed | with --from, a later event hid that a claim had been dropped | `TestP9ASandboxWhoseBeginningWasDroppedIsUnresolved` |
| [181](bug-181-windows-before-the-first-checkpoint-of-0.2.md) | biller | closed | windows that 0.2 closed before its first checkpoint were never revised | `TestP9WindowsThatRelease02ClosedBeforeItsFirstCheckpointAreRevised` |
| [182](bug-182-a-restore-moves-the-upgrades-adjustments.md) | biller | closed | a restore from before the upgrade moved its adjustments to another row | `TestP9AFollowerIsToldOfARestoreFromBeforeAnUpgrade` |
| [183](bug-183-a-restart-rebuilt-from-a-shorter-log.md) | biller | closed | a restart after the upgrade from 0.1 rebuilt from a shorter log | `TestP9WhatAnUpgradeHasReadOutlastsAKillAndRetention` |
| [184](bug-184-a-restart-ended-a-running-sandbox.md) | checks | closed | A restart of the agent ended a sandbox that was running | `TestP10` |
| [185](bug-185-retention-stopped-on-full-disks.md) | store | closed | Retention's clock stopped when every disk was full | `TestRetentionGoesByTheReplicasClockOnlyWhileItsDiskIsFull` |
| [186](bug-186-vouching-for-a-lost-log.md) | store | closed | `cell vouch` took a replica that had lost its log | `TestP7NobodyCanVouchForAReplicaThatHasLostItsLog` |
| [187](bug-187-the-base-lost-its-term.md) | store | closed | The log's base could lose its term | `TestTheBaseHasItsTermWhileRetentionRuns` |
| [188](bug-188-a-vouch-waited-for-a-full-peer.md) | store | closed | `cell vouch` did nothing while a full or hung peer answered | `TestAVouchDoesNotWaitForAPeerThatCannotWrite` |
| [189](bug-189-a-time-just-ahead-of-a-slow-clock.md) | agent | closed | a stop just ahead of a slow wall clock was placed before its own claim | `TestP9ATimeJustAheadOfASlowClockGoesByItsSandboxsLife` |
| [190](bug-190-raft-under-anothers-address.md) | store | closed | A replica's certificate could speak Raft under a member's address | `TestAReplicasCertificateForAnotherAddressSpeaksForNobody` |
| [191](bug-191-dated-retry-of-a-stamp.md) | agent | closed | a dated retry of a stamped event landed twice | `TestP1ARetrySavedWhileCutOffMayGiveATimeThatItsFirstTryLacked` |
| [192](bug-192-a-step-back-between-two-sizes.md) | agent | closed | a small step back between two resizes billed the rest of the run at the wrong size | `TestP9ASmallStepBackPutsNoSizeBeforeTheLast` |
| [193](bug-193-duplicate-claim-is-not-listed.md) | agent | closed | a claim that was sent again to a new journal was not listed | `TestP9AClaimThatIsADuplicateOfARecalledOneIsListed` |
| [194](bug-194-raised-retain-hides-lost-ids.md) | agent | closed | after `--retain` was raised, a retry whose first try had left the log was saved | `TestP1ARetryIsRefusedIfTheLogBeginsAfterItsFirstTry` |
| [195](bug-195-retry-after-an-adoption.md) | agent | closed | a connected journal never learnt the ids of a disk that was adopted later | `TestP1AConnectedJournalLearnsTheIDsOfADiskThatIsAdopted` |
| [196](bug-196-scattered-retries-land-twice.md) | agent | closed | beyond 4,096 stretches of saved retries, the rest landed again | `TestP1NoneOfManyScatteredRepeatsLandsTwice` |
| [197](bug-197-local-ids-swallow-a-new-event.md) | agent | closed | with local ids, a new meter was taken for the retry of one like it | `TestP1WithLocalIDsMetersThatAreAlikeAreToldApart` |
| [198](bug-198-a-step-back-revived-a-sandbox.md) | agent | closed | after a small step back, a restart revived a sandbox that a reboot had ended | `TestP9ASmallStepBackRevivesNothingAtARestart` |
| [199](bug-199-a-given-up-recovery-led-on.md) | store | closed | The survivor of a recovery that was done again led on | `TestP1TheSurvivorOfARecoveryThatWasDoneAgainLeadsNoMore` |
| [200](bug-200-going-back-forgot-hosts.md) | store | **open** | a recovery that went back before damage forgot hosts (partly fixed) | `TestP1EventsOutliveUnappliedDamageThatHidNoNaming` |
| [201](bug-201-late-watermark-forks-hosts.md) | store | closed | a late `--watermark` sent uncopied hosts to new epochs | `TestP7ARecoveryBillsNothingTwice` |
| [202](bug-202-new-epoch-moves-held-events.md) | agent | closed | a new epoch after a recovery moved held events | `TestP5ANewEpochForTheSeqsSakeMovesNoHeldEvent` |
| [203](bug-203-lost-id-and-repeated-time.md) | checks | closed | a retry landed twice after damage took its id | `TestP1ToP8` |
| [204](bug-204-lost-id-dated-by-a-wrong-clock.md) | checks | closed | a lost id that a wrong clock had dated let a retry through | `TestP9` |
| [205](bug-205-damaged-original-gives-up-its-run.md) | checks | closed | a damaged original gave up the rest of its run | `TestP9` |
| [206](bug-206-epoch-asked-for-twice.md) | checks | closed | an epoch that was asked for twice held the watermark | `TestP1ToP8` |
| [207](bug-207-retry-to-a-connected-copy.md) | agent | closed | a retry landed twice from two connected copies | `TestP1ARetryThatGoesToAnotherConnectedCopyIsADuplicate` |
| [208](bug-208-a-boot-before-enrolment.md) | checks | closed | a wrong clock of a boot before enrolment was taken for right | `TestP1ToP8` |
| [209](bug-209-one-boots-spells-drifted-apart.md) | checks | closed | two spells of one lost boot were shifted apart at the floor | `TestP1ToP8` |
| [210](bug-210-an-earlier-lifes-names-counted-as-billed.md) | checks | closed | held tenants' events from an earlier life counted as billed | `TestP10Bills` |
| [211](bug-211-a-replay-lost-its-entries.md) | biller | closed | an unresolved entry that only a replay found was lost | `TestP9RenewsThatAreDroppedBeforeAReplayAreUnresolved` |
| [212](bug-212-advice-drops-from.md) | operating | closed | The advice after `read --from` dropped that flag | `TestGoingOnAsAReadAdvisesGivesNothingFromBeforeItsRange` |
| [213](bug-213-ca-without-its-list.md) | access | closed | A CA that had lost `crl.pem` issued directories with no revocations | `TestACAWhoseListIsLostOrOldStillHandsOutEveryRevocation` |
| [214](bug-214-new-ca-signs-key-revoked-by-0.2.md) | access | closed | A CA that replaced one of 0.2 signed a revoked key | `TestACAThatReplacesOneOfTheSecondReleaseSignsNoRevokedKey` |
| [215](bug-215-parallel-signing-fails.md) | access | closed | Requests that were signed side by side failed | `TestCommandsOnOneCARunSideBySide` |
| [216](bug-216-scattered-retries-freeze-the-cell.md) | agent | closed | one host's scattered retries froze the leader's intake | `TestP8ScatteredRepeatsTakeNoQuadraticWork` |
| [217](bug-217-a-change-before-the-boot.md) | agent | closed | a tracker took unsaved changes from before a reboot for this boot's | `TestP9AChangeBetweenTheJournalsEndAndTheRebootIsFromBeforeTheBoot` |
| [218](bug-218-first-no-dropped-the-absence.md) | trackers | closed | a restarted tracker dropped its absence if Alive first said no | `TestATrackerTakesUpAHistory` |
| [219](bug-219-crowded-catch-up-was-lost.md) | trackers | closed | a tracker that was killed as it caught up lost the absence of dropped sandboxes | `TestATrackerBillsItsAbsences` |
| [220](bug-220-slow-boot-against-the-order.md) | trackers | closed | after a slow boot, a change was dated after the next one | `TestATrackerBillsWhatRanThroughHardStarts` |
| [221](bug-221-retire-promise-on-old-cell.md) | operating | closed | `host retire` promised a wait that a cell of 0.2 did not keep |  |
| [222](bug-222-a-late-reading-pulled-the-kept-time.md) | agent | closed | a late reading of the cell clock pulled a host's kept time back | `TestP9ALateReadingOfTheCellClockMovesNoKeptTime` |
| [223](bug-223-waiting-change-aged-out.md) | trackers | closed | a change that outwaited --max-late in a live tracker was dropped | `TestAChangeThatGrowsTooOldInTheQueueTakesEffect` |
| [224](bug-224-crowded-reboot-billed-the-outage.md) | trackers | closed | with a full list, a tracker billed a reboot's outage | `TestATrackerTakesUpAHistory` |
| [225](bug-225-repeat-whose-id-expired.md) | agent | closed | a retry that was saved while cut off landed twice once its own id had expired | `TestP1ARepeatIsFoundThoughItsOwnIDHasExpired` |
| [226](bug-226-a-boot-partly-at-the-floor.md) | checks | closed | a lost boot was billed partly at the floor, and partly by its clock | `TestP10` |
| [227](bug-227-added-cell-shown-as-dropped.md) | biller | closed | The fleet page could show a silent, added cell as dropped |  |
| [228](bug-228-output-without-directory-sync.md) | operating | closed | `read --output` failed on a file system that syncs no directory | `TestAnExportSucceedsOnAFileSystemThatSyncsNoDirectory` |
| [229](bug-229-revoked-during-a-replacement.md) | access | closed | A key that the old CA revoked during a replacement was signed by the new one | `TestARevocationDuringAReplacementHoldsOnBothCAs` |
| [230](bug-230-slow-look-at-a-member.md) | access | closed | A member's forwarded request failed if the leader was slow to reach it | `TestAMemberThatIsSlowToReachIsServedAtItsFirstRequest` |
| [231](bug-231-retire-guessed-during-a-reconnect.md) | agent | closed | `host retire` guessed while one of two machines reconnected | `TestP6OfTwoMachinesUnderOneNameNeitherIsRetiredByGuess` |
| [232](bug-232-a-stop-before-its-claim.md) | agent | closed | a stop just ahead of a slow clock still went before its own claim | `TestP9AStopJustAheadOfASlowClockIsNotPlacedBeforeItsClaim` |
| [233](bug-233-tracker-killed-in-its-start.md) | trackers | closed | a tracker that was killed during its start left the next one short | `TestATrackerBillsItsAbsences` |
| [234](bug-234-a-full-cell-restarted.md) | store | closed | A cell that restarted with every disk full freed nothing | `TestACellThatRestartsWithEveryDiskFullFreesWhatNoEntryPins` |
| [235](bug-235-a-correction-repeated-the-bills.md) | store | closed | Correcting a recovery with large bills did not fit a frame | `TestRaisingARecoverysWatermarkTakesASmallEntryWhateverTheBills` |
| [236](bug-236-a-forgotten-host-behind-an-absent-one.md) | store | closed | The bills could not show a forgotten host while another was away or lost | `TestP6TheBillsShowAForgottenHostWhileAnotherIsAwayOrLost` |
| [237](bug-237-handshakes-under-a-cpu-limit.md) | access | closed | Handshakes could take every processor of a replica with a CPU limit | `TestHandshakesLeaveProcessorsFreeUnderACPULimit` |
| [238](bug-238-partly-billed-events-were-owed.md) | agent | closed | a lost host that returned owed events that were billed for some tenants | `TestP6ALostEpochOwesNothingForWindowsThatWerePartlyBilled` |
| [239](bug-239-a-summary-that-was-never-read.md) | biller | closed | an upgrade adjusted by a summary that release 0.2 never read | `TestP9ASummaryThatRelease02NeverReadChangesNoBill` |
| [240](bug-240-time-ahead-refused-after-damage.md) | agent | closed | after damage took an id, a time that was ahead was refused | `TestATimeAheadIsMovedAfterDamageTookAnID` |
| [241](bug-241-shift-delays-a-future-time.md) | checks | closed | the shift of a fast clock moved an event later | `TestP9` |
| [242](bug-242-a-slow-store-moved-healthy-hosts.md) | store | closed | A slow store made grants move the events of healthy hosts | `TestP10TheFrontierWaitsForABacklogThatASlowStoreHasCaused` |
| [243](bug-243-adopter-counted-as-its-host.md) | store | closed | an adopter's hello counted as its dead host being up | `TestOnlyAnAgentThatWaitsForItsWelcomeShowsItsHostUp` |
| [244](bug-244-slow-start-used-up-the-retry-wait.md) | agent | closed | a slow start used up the wait for retries | `TestEventsKeepTheirTimesThroughAnAgentsAbsence` |
| [245](bug-245-adoption-during-a-recall.md) | agent | closed | a journal that was reading its host's ids missed an adoption that ended meanwhile | `TestP1AJournalLearnsTheIDsOfADiskThatIsAdoptedJustAfterItsReading` |
| [246](bug-246-terms-through-an-old-host.md) | biller | closed | an old host's renew undid a move's new size | `TestP9TheRulesChargeNoMoreThanRan` |
| [247](bug-247-a-survivor-with-no-log.md) | store | closed | An emptied replica in the middle of its copy was taken for a survivor | `TestP1AnEmptiedReplicaIsNoSurvivorUntilItHasCopiedTheLog` |
| [248](bug-248-local-ids-are-shipped.md) | agent | closed | readers got some ids in spite of `--local-ids` | `TestAFineClockThatShowsAWholeMillisecondShipsNoID` |
| [249](bug-249-a-repeated-start-was-listed.md) | agent | closed | a start that was given again to a replaced journal listed an ended sandbox | `TestP9ADuplicateListsNoSandboxThatARecalledStopHasEnded` |
| [250](bug-250-a-crowd-misses-its-wake.md) | trackers | closed | with a full list, a tracker killed between a reboot's reaps and wakes left its absence billed | `TestADroppedSandboxIsWokenThoughATrackerDiedBetweenARebootsReapsAndWakes` |
| [251](bug-251-readings-from-before-a-pause.md) | agent | closed | readings from before a pause proved a time | `TestWhenEveryMachineWasPausedAnOperatorSaysSo` |
| [252](bug-252-given-up-later-recovery-leads.md) | store | closed | The survivor of a later recovery that was given up led beside the confirmed life | `TestP1AConfirmedLifeWinsOverALaterRecoveryThatIsNot` |
| [253](bug-253-a-step-back-still-lost-a-run.md) | agent | closed | a small step back still lost a whole run | `TestP9ATakeFollowsItsStopThroughASmallStepBackAndARestart` |
| [254](bug-254-first-try-left-the-log-in-minutes.md) | checks | closed | a retry was saved again if its first try left the log within minutes | `TestP10` |
| [255](bug-255-slow-stamp-shifted-to-the-floor.md) | checks | closed | a copy took a slow clock for right | `TestP9` |
| [256](bug-256-wrong-clock-after-a-failed-sync.md) | checks | closed | a wrong clock was forgotten after a failed sync | `TestP9` |
| [257](bug-257-spell-lost-to-a-full-disk.md) | checks | closed | a full disk lost a spell, and its stamps were not shifted | `TestP9` |
| [258](bug-258-right-clock-on-record-as-wrong.md) | checks | closed | a misled cell left a right clock on record as wrong | `TestP9` |
| [259](bug-259-unstored-ids-were-never-read-again.md) | checks | closed | ids that a reading could not store were never read again | `TestP9` |
| [260](bug-260-recovery-replied-before-saved.md) | store | closed | `cell recover` exited 0 before the new life was saved | `TestARecoveryIsSavedBeforeItsReply` |
| [261](bug-261-damaged-take-is-not-listed.md) | agent | closed | the list lacked a sandbox whose take was damaged, and did not say so | `TestP9ATrackerEndsASandboxWhoseStopIsDamagedAndHasLeftTheLog` |
| [262](bug-262-a-restart-forgets-a-renewed-claim.md) | agent | closed | after a restart, a stop just ahead of a slow clock went before its claim | `TestP9AnEventJustAheadOfASlowBootsClockFollowsThoseOfItsBoot` |
| [263](bug-263-delayed-registration.md) | store | closed | a delayed registration moves a reader's cursor back | `TestADelayedRegistrationDoesNotUndoALaterOne` |
| [264](bug-264-abandoned-epochs-after-read-errors.md) | agent | **open** | a moment of read errors left epochs that held the watermark (a limit) | `TestP2EventsThatAreRefusedForOverAMinuteKeepTheirOrder` |
| [265](bug-265-a-new-epoch-forgot-the-meeting.md) | agent | closed | A new epoch forgot that its journal had met the recovered cell | `TestP1ANewEpochKnowsWhichEventsAreTooNewToHaveBeenBilled` |
| [266](bug-266-reused-id-is-dropped.md) | agent | closed | an id that was used again with another time was dropped | `TestP1AnIDThatIsUsedAgainWithAnotherTimeIsNoRetry` |
| [267](bug-267-coarse-event-with-no-meter.md) | agent | closed | with local ids, an event with no meter was taken for the retry of one like it | `TestP1WithLocalIDsEventsWithNoMeterThatAreAlikeAreToldApart` |
| [268](bug-268-a-meeting-outlived-the-earlier-life.md) | agent | closed | Events that the earlier life billed during a recovery were billed again | `TestP7WhatAnEarlierLifeLandedAfterTheMeetingIsInDoubt` |
| [269](bug-269-a-late-stop-kept-its-renews.md) | trackers | closed | a stop that a tracker heard of late was billed up to the renews that overtook it | `TestATrackerTakesBackTheRenewsThatOvertookAStop` |
| [270](bug-270-a-repeated-loss-started-later.md) | store | closed | A loss that was declared again in a recovery started later than the first | `TestP6ALossInARecoveryStartsAtTheBoundThatTheSurvivorKnew` |
| [271](bug-271-a-thawed-machine-still-looks-connected.md) | checks | closed | the simulation took a machine that had just thawed for connected | `TestP9` |
| [272](bug-272-a-gap-in-the-record-billed-twice.md) | agent | closed | A second recovery took a record with a gap for the whole bills | `TestP7ARecordWithAGapBillsNothingTwice` |
| [273](bug-273-adopted-clone-retires-original.md) | agent | closed | adopting a clone retired its healthy original | `TestP6AdoptingACopyLeavesItsConnectedOriginalAlone` |
| [274](bug-274-a-loss-and-a-wide-skew.md) | store | closed | with a wide `--max-skew`, a loss missed a window | `TestP6ALossReachesAsFarAheadAsItsHostCouldDate` |
| [275](bug-275-a-long-grace.md) | store | closed | with a long `--grace`, a new host was called unreachable | `TestP8ANewHostIsHealthyThroughItsGrace` |
| [276](bug-276-restore-in-place-lands-twice.md) | agent | closed | a backup that was restored over a journal landed its newer segments again | `TestP1ABackupThatIsRestoredOverNewerSegmentsLandsNoneOfThemAgain` |
| [277](bug-277-python-lookup-too-large.md) | trackers | closed | a Python tracker could not start on a history with long labels that are not ASCII |  |
| [278](bug-278-other-time-after-power-cut.md) | agent | closed | after a power cut, an id with another time was a duplicate | `TestP1AnotherTimeIsAConflictAfterAPowerCutWhateverSharedItsCommit` |
| [279](bug-279-one-no-dropped-an-outage.md) | trackers | closed | in an outage of the journal, one no from Alive dropped time that ran | `TestANoFromAliveInAnOutageCostsOnlyItsOwnTime` |
| [280](bug-280-an-earlier-epoch-landed-last.md) | agent | closed | After a recovery, an epoch that was declared lost again landed after its journal's later events | `TestP2AnEarlierEpochIsCarriedInFrontOfNewerEvents` |
| [281](bug-281-a-deleted-epoch-left-no-loss.md) | agent | closed | A journal forgot an epoch whose segments it had deleted, so a recovery lost it with no loss | `TestP1AnEpochWhoseSegmentsAreGoneStillOwesItsEvents` |
| [282](bug-282-retire-follows-the-journal.md) | store | closed | `host retire --epoch` exited 0 before the journal had landed | `TestP6ARetirementFollowsAJournalToItsNewEpoch` |
| [283](bug-283-a-released-grant-came-back.md) | agent | closed | a released grant came back for a whole idle time after a restart | `TestAGrantLastsWhileItIsNeeded` |
| [284](bug-284-a-late-wake-after-a-restart.md) | trackers | closed | a restart between a late stop and a late wake left the old size | `TestATrackerTakesBackTheRenewsThatOvertookAStop` |
| [285](bug-285-a-lone-voter-blocked-by-damage.md) | store | closed | A lone voter with damage after its checkpoint could neither lead nor be recovered | `TestP1ASurvivorThatDiesAsItGoesBackSalvagesAllTheSame` |
| [286](bug-286-a-time-ahead-of-a-fast-clock.md) | checks | closed | a time that was ahead of a fast, unchecked clock was taken for true | `TestP9` |
| [287](bug-287-a-late-take-under-a-slow-boot.md) | checks | closed | a late take listed a stopped sandbox under a slow boot | `TestP7AndP9` |
| [288](bug-288-five-quick-reboots.md) | agent | closed | five quick reboots lost the first, and its outage was billed | `TestP9ASandboxEndsAtTheFirstOfManyQuickReboots` |
| [289](bug-289-a-quadratic-view.md) | biller | closed | in SQLite, plain queries of `bills` hung | `TestTheViewFindsEachLinesTenantByName` |
| [290](bug-290-a-restore-across-a-recovery-moves-rows.md) | biller | closed | after a restore from before a recovery, a follower charged events twice | `TestP7AFollowerIsToldOfRowsThatARestoreAcrossARecoveryChanges` |
| [291](bug-291-a-renew-before-its-claim-after-a-slow-boot.md) | agent | closed | after a slow boot, a renew just ahead of the clock went before its claim | `TestP9ATakeByASlowBootsClockHidesNoEarlierTake` |
| [292](bug-292-a-moved-stop-billed-to-the-return.md) | agent | closed | a stop that was moved down to a fast clock was billed up to the host's return | `TestP9ATimeAheadOfAFastUncheckedClockIsBilledAtItsAppend` |
| [293](bug-293-a-split-batch-forgot-its-reading.md) | checks | closed | A batch that was split lost how far its journal had read the host's ids | `TestP1ToP8` |
| [294](bug-294-a-follower-before-the-upgrade.md) | biller | closed | a follower of a database of 0.1.0 got every row at each poll | `TestP7AFollowerGetsEachRowOfFormat2Once` |
| [295](bug-295-a-lease-that-nobody-could-renew.md) | agent | closed | a fence sealed a busy host whose agent had been down | `TestP6AFenceIfIdleWaitsForARenewThatTheAgentCouldNotTake` |
| [296](bug-296-repeated-start-of-a-dead-sandbox.md) | agent | closed | a repeated start listed a dead sandbox at its claim's time | `TestP9ADuplicateListsItsSandboxAsTheLastRecalledEventLeftIt` |
| [297](bug-297-a-long-lease-was-never-renewed.md) | trackers | closed | a tracker never renewed if a third of its lease was longer than `--max-late` | `TestASandboxIsRenewedThoughAThirdOfItsLeaseIsPastMaxLate` |
| [298](bug-298-an-adoption-sealed-the-copy.md) | agent | closed | adopting an original sealed the copy that ran in its place | `TestP6ACopyCannotRetireItsOriginal` |
| [299](bug-299-alike-events-freeze-a-recall.md) | agent | closed | events that are alike froze a replaced journal | `TestP8EventsThatAreAlikeTakeNoQuadraticWork` |
| [300](bug-300-a-copy-took-a-forgotten-epoch.md) | agent | closed | a copy took a forgotten epoch from its original | `TestP8AnOriginalOwnsAnEpochThatItsCopyHasRecreated` |
| [301](bug-301-backfill-refuses-stop-with-no-id.md) | agent | closed | a backfill refused an old stop that had no id | `TestABackfillTakesAnOldStopThatHasNoID` |
| [302](bug-302-an-adopter-records-no-clock.md) | checks | closed | the simulation credited a journal with an adopter's looks at the clock | `TestP1ToP8` |
| [303](bug-303-a-clock-checked-after-a-failed-sync.md) | checks | closed | a clock that was checked after a failed sync was unchecked again after a reboot | `TestP9` |
| [304](bug-304-redated-change-lands-twice.md) | trackers | closed | a tracker's re-dated change landed twice (a limit with no tracker) | `TestP1AChangeThatIsGivenAgainToACutOffImageLandsOnce` |
| [305](bug-305-highest-epoch-declared-lost.md) | store | closed | declaring the highest epoch lost stopped its host from enrolling | `TestP8NoLossIsDeclaredForAnEpochThatWouldLeaveItsHostNoNumber` |
| [306](bug-306-salvage-out-of-order.md) | store | closed | A recovery's salvage landed a journal out of order | `TestP1NoKeptEventLandsAfterItsRetry` |
| [307](bug-307-salvage-dropped-clues.md) | store | closed | A recovery's salvage dropped the hashes of local ids | `TestP1SalvagedEventsKeepTheirCluesAndTheirEpochItsSkew` |
| [308](bug-308-damage-to-a-commit-with-no-ids.md) | agent | closed | damage to a last commit that had no ids shortened the horizon | `TestDamageToALastCommitWithNoIDsShortensNoHorizon` |
| [309](bug-309-repairs-taken-for-a-clock-shift.md) | trackers | closed | a tracker took its own repairs for a correction of the clock | `TestATrackerBillsChangesThatItHearsOfLate` |
| [310](bug-310-a-late-wake-with-a-short-history.md) | trackers | closed | bug 284 remained unless the history had both the stop and the wake | `TestATrackerBillsChangesThatItHearsOfLate` |
| [311](bug-311-a-slow-start-on-an-idle-host.md) | trackers | closed | bug 143 remained on a host that had been idle for `--max-late` | `TestAStartByAVerySlowClockThatTheJournalNeverSawIsNotBilledBeforeItRan` |
| [312](bug-312-earlier-epoch-is-not-compared.md) | agent | closed | an earlier epoch's events were not compared with the host's other ids | `TestP1AnEarlierEpochThatIsSentAgainLeavesOutWhatARetryHasLanded` |
| [313](bug-313-a-right-spell-stays-pending.md) | checks | closed | a clock that proved right after a failed sync was judged again | `TestP9` |
| [314](bug-314-bills-with-a-reversed-range.md) | biller | closed | `bills` with `--from` after `--to` printed no rows, and exited 0 | `TestBillsRefusesARangeThatEndsBeforeItBegins` |
| [315](bug-315-two-billers-under-repeatable-read.md) | biller | closed | under a default of repeatable read, a biller lost the race to create the tables | `TestBillersThatStartTogetherShareTheTablesAtAnyDefaultIsolation` |
| [316](bug-316-an-aborted-move-cuts-the-old-host.md) | biller | closed | a move that was aborted within a second cut the old host's time | `TestP9TheRulesChargeNoMoreThanRan` |
| [317](bug-317-a-correction-ended-a-lease.md) | agent | closed | a waiting fence sealed a busy host after a pause | `TestP6ACorrectionOfTheClockEndsNoLeaseForAFence` |
| [318](bug-318-no-lookup-billed-the-pause.md) | trackers | closed | with no lookup, a restart billed the pause before a wake of another size |  |
| [319](bug-319-out-of-use-disk-after-a-salvage.md) | store | closed | After a salvage, an out-of-use disk could not finish its epoch | `TestP2NoSalvagedEventOvertakesOneThatItsJournalSends` |
| [320](bug-320-second-recovery-owed-billed-events.md) | agent | closed | A second recovery stalled for a lost epoch's billed events | `TestP8ASecondRecoveryOwesNoBilledEventOfALostEpoch` |
| [321](bug-321-an-image-reaped-a-run-that-ran-again.md) | trackers | closed | bug 161 remained for a sandbox that had stopped and run again since the image | `TestAnImageTakesBackNothingOfASandboxThatRanAgainSince` |
| [322](bug-322-a-hold-across-a-second-step.md) | agent | closed | a hold that was open across a second small step back lost its run | `TestP9AHoldKeepsItsPlaceAcrossASecondSmallStepBack` |
| [323](bug-323-no-room-for-borrowed-names.md) | agent | closed | a full ext4 directory had no room for the borrowed segments' names (a limit) | `TestP1ABacklogIsBorrowedThoughItsNamesTakeRoom` |
| [324](bug-324-retry-of-a-billed-event-that-a-recovery-lacks.md) | agent | closed | a retry of a billed event that a recovered cell lacks is billed again (partly fixed) | `TestP7ARetryWaitsForTheBilledEventsThatAnotherJournalHasYetToLandAgain` |
| [325](bug-325-second-damage-wedged-a-survivor.md) | store | closed | A second damaged entry kept a survivor from ever leading, and a repeated recovery deleted the salvage | `TestP1ASurvivorSalvagesAllThatFollowsTwoDamagedEntries` |
| [326](bug-326-an-adoption-forced-a-fence.md) | agent | closed | an adoption forced a waiting fence on a busy copy | `TestP6AnAdoptionForcesNoFenceOnABusyCopy` |
| [327](bug-327-a-long-list-of-tenants.md) | biller | closed | in SQLite, a long list of tenants was slow (a limit) | `TestALongListOfTenantsReadsFewLinesForEach` |
| [328](bug-328-watchdog-kills-the-plan.md) | agent | closed | the watchdog killed an agent that was planning a new epoch | `TestP8ANewEpochForALongBacklogIsPlannedInSteps` |
| [329](bug-329-a-damaged-file-of-spells.md) | checks | closed | one damaged bit left a wrong clock's events uncorrected | `TestP10` |
| [330](bug-330-a-late-renew-bills-the-sleep.md) | biller | closed | one late renew by an old host billed a sleep | `TestP9TheRulesChargeNoMoreThanRan` |
| [331](bug-331-a-follower-after-a-return.md) | biller | closed | after going back to 0.1, a follower missed rows |  |
| [332](bug-332-an-old-host-with-a-dropped-claim.md) | biller | closed | with `--from`, an old host whose claim was dropped changed a bill silently | `TestP9AMoveFromAHostWhoseClaimWasDroppedIsUnresolved` |
| [333](bug-333-a-follower-of-a-new-database.md) | biller | closed | a follower of a new database charged twice | `TestP9AFollowerIsToldOfANewDatabase` |
| [334](bug-334-a-shift-forgets-a-take.md) | agent | closed | a shift made the list forget a sandbox's last take or stop | `TestP9AShiftForgetsNoTakeOrStop` |
| [335](bug-335-a-wake-after-a-repeated-claim.md) | biller | closed | a wake soon after an adopt, a repeated claim and a hibernate is not billed | `TestP9AWakeSoonAfterARepeatedClaimAndAHibernateIsCharged` |
| [336](bug-336-an-ended-life-gives-its-size.md) | biller | closed | a life that ended after a repeated claim gives its size to the next | `TestP9ALifeThatEndedAfterARepeatedClaimGivesTheNextNoSize` |
| [337](bug-337-a-duration-across-a-welcome-after-a-freeze.md) | checks | closed | the simulation asked for a duration that an unheard freeze hides | `TestP1WithADamagedSurvivor` |
| [338](bug-338-a-late-change-by-an-earlier-clock.md) | trackers | closed | a late change by a wrong clock that only an earlier tracker saw corrected the wrong renews | `TestATrackerBillsWhatRanThroughARecorderThatHasOnlyAppendAndRunning` |
| [339](bug-339-recovery-while-the-anchor-advances.md) | store | closed | A recovery that came while the anchor was being advanced kept the damage | `TestP1ARecoveryWaitsForAnAnchorThatIsBeingAdvanced` |
| [340](bug-340-ready-while-far-behind.md) | store | closed | A follower that was far behind said that it was ready | `TestAFollowerThatIsTooFarBehindToAnswerReadersIsNotReady` |
| [341](bug-341-an-earlier-epoch-went-before-older-events.md) | checks | closed | An earlier epoch's events went before older ones that a later epoch had carried | `TestP1WithADamagedSurvivor` |
| [342](bug-342-kept-events-given-up-with-no-retry.md) | store | closed | A survivor gives up its kept events though nothing was retried | `TestP1KeptEventsLandThoughAnotherTenantHasASandboxOfTheirName` |
| [343](bug-343-two-billers-dropped-each-others-reading.md) | biller | closed | Two billers dropped each other's second reading | `TestTwoBillersDoNotDropEachOthersSecondReading` |
| [344](bug-344-a-step-back-that-no-mark-records.md) | checks | closed | after an unrecorded step back, a restart takes a new sandbox for ended | `TestP10` |
| [345](bug-345-an-old-hosts-reap-is-not-listed.md) | biller | closed | with `--from`, an old host's reap changed closed windows, and was not listed | `TestP9AnOldHostsReapThatAdjustsOnlyClosedWindowsIsUnresolved` |
| [346](bug-346-recall-by-a-stopped-journal.md) | checks | closed | a retry whose sync failed landed twice, if the stopped journal recalled its first try | `TestP10` |
| [347](bug-347-callers-time-from-a-lost-boot.md) | checks | closed | a caller's right time from a lost boot is moved by a guess | `TestP10` |
| [348](bug-348-a-late-renew-bills-the-sleep.md) | biller | closed | an old host's late renew still billed the sleep | `TestP9ALateRenewBillsNoSleepAfterTheNewHostRepeatedItsClaim` |
| [349](bug-349-a-billed-retry-on-a-copy.md) | checks | closed | A copy's retry of a billed event landed again after a recovery | `TestP1WithADamagedSurvivor` |
| [350](bug-350-a-recovery-keeps-a-damaged-entry.md) | checks | closed | A recovery kept a damaged entry that it then had to apply | `TestP1WithADamagedSurvivor` |
| [351](bug-351-a-first-try-lands-after-its-retry.md) | checks | closed | After a recovery, a first try landed after another copy had landed its retry | `TestP1WithADamagedSurvivor` |
| [352](bug-352-a-child-kept-the-lock.md) | store | closed | a closed journal stayed locked | `TestAReturnLargerThanTheStoreDrains` |
| [353](bug-353-a-renew-before-its-take.md) | agent | closed | renews that overtook a take hid it from a slow clock's times | `TestP9RenewsThatOvertakeATakeDoNotHideIt` |
| [354](bug-354-closed-without-names.md) | operating | closed | A cell that was destroyed just after a close left the bills unusable | `TestEveryDiskOfACellIsDestroyedAndNoBillDiffersFromWhatRan` |
| [355](bug-355-a-follower-refunds-what-was-left-out.md) | biller | closed | a follower that started again refunded the windows that were left out | `TestP7AFollowerThatStartsAgainIsToldWhichWindowsWereLeftOut` |
| [356](bug-356-a-period-cuts-a-commit.md) | biller | closed | `bills --after-commit --to` printed part of a commit | `TestP7AFollowerThatTakesAPeriodAtATimeMissesNoRow` |
| [357](bug-357-scrape-of-a-stuck-loop.md) | store | closed | Readiness and the metrics could block on a replica whose loop was stuck | `TestCallsGiveUpOnALoopThatIsStuckWithItsQueueFull` |
| [358](bug-358-a-repeated-meter-revived-a-sandbox.md) | trackers | closed | a repeat of a queued meter revived an ended sandbox |  |
| [359](bug-359-a-queued-change-silenced-alive.md) | trackers | closed | Alive was not asked while a change waited | `TestAliveIsAskedThroughAnOutageThoughAChangeWaits` |
| [360](bug-360-a-refused-meter-shifted-an-id.md) | trackers | closed | a refused meter in the history gave a saved one another id |  |
| [361](bug-361-recalled-ids-take-descriptors.md) | agent | closed | each reading of another journal's ids left an open file for a day | `TestP8DaysOfReadingsKeepFewFilesAndEveryRecentID` |
| [362](bug-362-a-stepped-host-refuses-the-replicas.md) | agent | closed | under TLS, a host whose wall clock had stepped by days could not reconnect | `TestAWallClockThatStepsPastTheCertificatesCutsNobodyOff` |
| [363](bug-363-a-newer-backup-after-an-older.md) | biller | closed | a follower missed rows if a newer backup was restored after an older one | `TestP7AFollowerThatLostNothingMissesNoRowOfANewerBackup` |
| [364](bug-364-a-restore-did-not-fit.md) | store | closed | a restore did not fit a disk that the cell had fitted | `TestAnArchiveLongerThanTheCellsRetentionIsRestored` |
| [365](bug-365-an-old-repeat-took-effect.md) | trackers | closed | an old change that was given again took effect if its call timed out | `TestAnOldChangeThatIsGivenAgainChangesNothingThoughItsCallTimesOut` |
| [366](bug-366-retire-seals-a-host-with-unlisted-sandboxes.md) | agent | closed | a host was sealed while sandboxes that its list had dropped were running | `TestP9AHostIsBusyThoughItsListWasLost` |
| [367](bug-367-an-unlisted-sandbox-loses-its-grant.md) | agent | closed | a tenant whose sandbox the list had dropped lost its grant |  |
| [368](bug-368-a-repeated-stop-voided-the-next-run.md) | trackers | closed | an old stop that was given again took back the next run's renews | `TestAnOldStopThatIsGivenAgainTakesBackNothingOfARunThatBeganAtItsTime` |
| [369](bug-369-two-steps-back-and-a-restart.md) | agent | closed | two small steps back and a restart put a held wake before its hibernate | `TestP9AStartKnowsWhichOfTwoStepsBackAnEventFollowed` |
| [370](bug-370-a-stepped-leader-refuses-everyone.md) | access | closed | under TLS, a leader whose clock had stepped back refused every new connection |  |
| [371](bug-371-a-new-archive-begins-with-a-gap.md) | archive | closed | an archive that was begun after a stall had a gap | `TestANewArchiveBeginsAfterTheLastWindowThatRetentionHasCut` |
| [372](bug-372-a-recovery-waited-for-readers-that-it-refused.md) | store | closed | a recovered cell waited for readers that it refused | `TestAConfirmedRecoveryCanBeFollowedBeforeItsWatermarkIsBack` |
| [373](bug-373-a-recovery-overwrites-the-archives-end.md) | archive | closed | a recovery from a survivor overwrote the archive's later end | `TestAnUnconfirmedRecoveryLeavesTheArchiveItsLaterEvents` |
| [374](bug-374-a-batch-that-never-fits.md) | trackers | closed | a batch that could never fit stopped a tracker for good | `TestATrackerSplitsAnAppendThatNeverFits` |
| [375](bug-375-no-room-for-recalled-ids.md) | agent | closed | a long reading stored no id on a disk that landed events filled | `TestP1LandedEventsMakeWayForAnotherJournalsIDs` |
| [376](bug-376-release-0.2-gives-a-number-out-twice.md) | biller | closed | after a return to 0.2 with an older backup, a follower missed rows (no longer supported) | `TestP9AFollowerIsToldOfABackupThatHasYetToBeUpgraded` |
| [377](bug-377-a-late-change-across-a-reboot.md) | trackers | closed | a change that was heard of only after a reboot was billed wrongly | `TestAStopJustBeforeAPowerCutIsChargedToItsOwnTimeThoughItIsRecordedAfterwards` |
| [378](bug-378-a-late-change-on-an-image.md) | trackers | closed | an image could not correct its original's events for a late change | `TestALateStopOnAnImageTakesBackWhatItsOriginalLandsAfterwards` |
| [379](bug-379-a-dropped-sandbox-blocks-for-ever.md) | agent | closed | one dropped sandbox that died blocked `host retire` and every release of a grant |  |
| [380](bug-380-a-take-after-a-lone-stop.md) | agent | closed | a take just ahead of a slow clock, after a stop that had no take (no fix is possible) | `TestP9ALateTakeKeepsItsTimeAfterAStopThatHasNoOther` |
| [381](bug-381-adoption-under-a-new-leader.md) | store | closed | The adoption of a copy under a new leader fenced its healthy original | `TestAnAdoptedCopyFencesNoOriginalThatHasYetToFindTheLeader` |
| [382](bug-382-a-retired-agent-missed-a-recovery.md) | store | closed | a running agent whose journal had retired never heard of a recovery | `TestARetiredHostThatStillRunsLandsAgainWhatARecoveryForgot` |
| [383](bug-383-a-disk-smaller-than-a-segment.md) | store | closed | a disk smaller than a segment never freed anything | `TestADiskSmallerThanASegmentFreesItsOldEntries` |
| [384](bug-384-mending-a-manifest-deletes-billed-events.md) | archive | closed | mending a manifest deleted the archive's only copy of billed events | `TestMendingAManifestKeepsTheEventsThatARecoveryLost` |
| [385](bug-385-a-late-renew-after-a-fast-boot.md) | agent | closed | after a fast boot, a late renew put a stop with no time an hour in the future | `TestP9ALateRenewByAnUncheckedClockEndsNoSandboxAfterItsTime` |
| [386](bug-386-a-slow-listing-misses-the-checkpoints.md) | archive | closed | `archive verify` failed a sound archive if listing its log was slow | `TestACheckpointThatIsPrunedWhileTheLogIsListedIsNotMissed` |
| [387](bug-387-a-reaped-wake-gave-its-size.md) | biller | closed | a wake that had been reaped gave its size to the name's next life |  |
| [388](bug-388-a-follower-polls-a-new-database-early.md) | biller | closed | a follower that polled a new database early refunded what it then left out | `TestP7AFollowerThatStartsAgainIsToldWhichWindowsWereLeftOut` |
| [389](bug-389-a-late-renew-after-a-slow-boot.md) | agent | closed | after a slow boot, a late renew misdated a stop with no time | `TestP9ALateRenewDatesAStopAfterASlowBootThatNeverReachesTheCell` |
| [390](bug-390-a-misjudged-first-clock.md) | checks | closed | a misled cell left a new host's first clock on record as wrong | `TestP1ToP8` |
| [391](bug-391-a-leader-with-an-expired-certificate.md) | access | closed | a leader whose certificate had expired kept the lead | `TestAReplicaEndsItsStreamsWhenAReplacedCertificateExpires` |
| [392](bug-392-a-full-archive-never-pruned.md) | archive | closed | an archive whose volume was full never pruned | `TestAFullVolumeGivesUpItsExpiredLogAndCanStillBeRestored` |
| [393](bug-393-rule-9-never-applied.md) | readers | closed | rule 9 never applied in the real biller | `TestP9TallyPassesOverAnAssumedStop` |
| [394](bug-394-late-changes-after-the-journal-stopped.md) | trackers | closed | a late change from after the journal had stopped lost its run, or billed the outage | `TestATrackerBillsLateChangesFromAfterItsJournalStopped` |
| [395](bug-395-a-restart-writes-the-windows-before-the-gap.md) | archive | closed | a restarted archiver wrote the windows before the gap | `TestANewArchiveBeginsAfterTheLastWindowThatRetentionHasCut` |
| [396](bug-396-assumed-stops-that-0.2-read.md) | biller | closed | an assumed stop that release 0.2's biller had read lost its label | `TestP9AnAssumedStopThatRelease02ReadIsPassedOver` |
| [397](bug-397-unstored-ids-let-a-retry-land.md) | agent | closed | a full disk that could not store the ids that it read let a saved retry land twice | `TestP1ARepeatIsFoundAfterTheDiskHasRefusedOtherIDs` |
| [398](bug-398-a-late-take-by-a-slow-boots-clock.md) | agent | closed | after a slow boot, a late take hid the order from a stop just ahead of that clock | `TestP9ALateTakeByASlowBootsClockIsFollowedByAStopJustAheadOfThatClock` |
| [399](bug-399-voids-landed-before-their-renews.md) | agent | closed | after a cut-off host's clock was corrected, voids landed just before their renews | `TestP9ATimeByAClockThatSteppedWhileCutOffIsAlwaysPlacedAlike` |
| [400](bug-400-a-spanning-backup-after-a-later-epoch.md) | agent | closed | a backup that spanned a restart landed again what a later epoch had landed | `TestP1ABackupThatSpansARestartLandsNothingThatALaterEpochHasLanded` |
| [401](bug-401-a-spanning-backup-leaves-a-fork.md) | agent | closed | the original of a backup that spanned a restart left their epoch forked | `TestP6TheOriginalOfABackupThatSpansARestartClosesTheirEpoch` |
| [402](bug-402-a-clock-judged-past-the-present.md) | checks | closed | a fast cell left a right clock on record as slow | `TestP1WithADamagedSurvivor` |
| [403](bug-403-a-copy-never-saw-the-wrong-clock.md) | checks | closed | a copy takes a time for true if only its original saw the clock | `TestP1WithADamagedSurvivor` |
| [404](bug-404-a-daemon-dies-after-a-late-change.md) | trackers | closed | a daemon that died just after saving a late change billed a lease of the outage | `TestADaemonThatDiesWhileItSavesALateMeterBillsNoOutage` |
| [406](bug-406-a-cell-that-is-behind-brings-the-gap-back.md) | archive | closed | the archive's gap came back while a recovered cell was behind | `TestANewArchiveBeginsAfterTheLastWindowThatRetentionHasCut` |
| [407](bug-407-a-slow-boot-hides-a-late-change.md) | trackers | closed | after a slow boot, a late resize or wake repaired nothing | `TestATrackerRepairsWhatOvertookALateChangeAfterASlowBoot` |
| [408](bug-408-a-corrected-slow-boot-bills-the-outage.md) | agent | closed | a stop with no time billed the outage once a slow boot's clock was corrected | `TestP9ALateRenewDatesAStopAfterASlowBootsClockIsCorrected` |
| [409](bug-409-confirm-slips-through-a-reconnect.md) | store | closed | `--confirm` missed a forgotten journal while its host's other one reconnected | `TestP6TheBillsShowAForgottenJournalWhileItsHostsOtherOneReconnects` |
| [410](bug-410-a-late-stop-after-two-reboots.md) | trackers | closed | after a second reboot, a run that outlived its journal went unbilled | `TestARunThatOutlivedItsJournalIsBilledThoughItsStopIsHeardOfAfterTwoReboots` |
| [411](bug-411-one-old-segment-keeps-a-store-full.md) | store | closed | a store that release 0.2 filled with one segment stayed full after the upgrade | `TestAStoreThatOneOldSegmentHasFilledFreesIt` |
| [412](bug-412-an-old-bound-is-called-healthy.md) | store | closed | a returning host's old bound was called healthy | `TestP8AnOldBoundIsNotHealthyThoughItLandedAfterItsHostHadGone` |
| [413](bug-413-a-renew-before-a-stopped-run.md) | agent | closed | a renew just ahead of a slow clock went before the claim of a run that had stopped | `TestP9ATimeJustAheadOfASlowClockDoesNotPrecedeARunThatHasStopped` |
| [414](bug-414-adopt-against-the-second-release.md) | operating | closed | `host adopt` left a journal that neither release could land |  |
| [415](bug-415-two-recoveries-and-the-billed-version.md) | operating | closed | After two recoveries, queries of the archive found a version that was not billed | `TestQueriesOfTheArchiveFindTheVersionThatWasBilledInALifeThatNoArchiverSaw` |
| [416](bug-416-archivers-of-two-releases.md) | archive | closed | Archivers of two releases left a sound window that failed `verify` | `TestAFileOfTheSecondReleaseVerifiesUnderALaterManifest` |
| [417](bug-417-late-meters-push-out-the-renews.md) | trackers | closed | after about 128 late meters, a late stop or resize mended none of the renews that overtook it | `TestALateChangeMendsItsRenewsHoweverManyLateMetersGoBeforeIt` |
| [418](bug-418-a-meter-overtakes-a-late-stop.md) | trackers | closed | a meter that overtook a late stop kept all the renews after that stop | `TestALateStopTakesBackTheRenewsThatFollowMetersWhichOvertookIt` |
| [419](bug-419-a-stop-from-over-a-day-ago.md) | trackers | closed | with `--max-late` over 24h, a stop from over a day ago took back no renews | `TestAStopFromOverADayAgoTakesBackItsRenewsIfTheJournalTakesIt` |
| [420](bug-420-a-late-change-of-an-unlisted-sandbox.md) | trackers | closed | a late change of a sandbox that the list had dropped made the tracker forget its own renews | `TestALateResizeOfASandboxThatTheListHadDroppedIsRepaired` |
| [421](bug-421-a-late-take-before-a-trackers-wake.md) | trackers | closed | a late take from between a boot and its tracker's wake was not renewed up to that | `TestALateTakeFromBetweenABootAndItsTrackersWakeIsRenewedUpToThat` |
| [422](bug-422-a-change-just-before-a-quick-reboot.md) | trackers | closed | under an unchecked clock, a change just before a quick reboot was taken to be after it | `TestAStopJustBeforeAQuickRebootIsBilledThoughTheHostIsCutOff` |
| [423](bug-423-an-earlier-restores-run-file.md) | agent | closed | a newer backup that was restored after an older one was billed twice | `TestP1ANewerBackupThatIsRestoredAfterAnOlderLandsNothingAgain` |
| [424](bug-424-a-replaced-disk-passes-for-a-copy.md) | agent | closed | A replaced disk passed for a copy after a recovery | `TestAReplacedDiskKeepsItsEpochThoughTheSurvivorForgotTheOldOne` |
| [425](bug-425-retire-after-a-lost-list.md) | agent | closed | a host retired with its sandboxes running, after a kill on a full disk | `TestP9AHostIsBusyThoughItsListHadNoRoomOrLostBothFiles` |
| [426](bug-426-a-damaged-run-in-a-spanning-backup.md) | agent | closed | a backup that spans a restart misnamed a damaged run's events (a limit) | `TestTheFullestMarkFitsItsSlot` |
| [427](bug-427-a-timeout-withdrew-anothers-grant.md) | agent | closed | a claim's timeout withdrew the grant request of another that still waited | `TestACallThatWaitsGetsItsGrantThoughAnotherHasGivenUp` |
| [428](bug-428-the-originals-voids-cut-a-late-take.md) | trackers | closed | the original's voids cut a run whose take only a cut-off image heard of | `TestAnImageCorrectsItsOriginalsRenewsForLateChanges` |
| [429](bug-429-a-late-stop-on-a-connected-image.md) | trackers | closed | a late stop on a connected image lost the time since its original's last renew | `TestAnImageCorrectsItsOriginalsRenewsForLateChanges` |
| [430](bug-430-a-second-restore-keeps-an-old-tail.md) | trackers | closed | after a second restore, a sandbox's old tail kept its renews from being corrected | `TestAnImageOfAnImageCorrectsTheRenewsThatFollowedIt` |
| [431](bug-431-damage-in-the-segment-that-has-the-anchor.md) | store | closed | a survivor could not get past damage in the packed segment that had its anchor | `TestP1ASurvivorGoesBackToAnAnchorInsideADamagedSegment` |
| [432](bug-432-a-foreign-clock-moved-a-true-time.md) | agent | closed | after a restore, a true time was shifted by a wrong clock that never showed it | `TestP9AnotherJournalsSlowClockMovesNoTimeThatItNeverShowed` |
| [433](bug-433-no-free-inode.md) | store | closed | on a disk with no free inode, a backlog never landed | `TestP8ABacklogLandsFromADiskWithNoFreeInode` |
| [434](bug-434-the-spare-renew-bills-a-lease.md) | trackers | closed | the spare renew of a repeated change landed at a wrong clock's time, and billed a lease | `TestAResizeByAWrongClockThatIsGivenAgainToACutOffImageBillsNothingMore` |
| [435](bug-435-revived-before-a-fast-clocks-shift.md) | agent | closed | a restart before a fast clock's shift revived a sandbox that a reboot had ended | `TestP9ASandboxStaysEndedThroughARestartBeforeAFastClocksShift` |
| [436](bug-436-a-fence-sealed-before-retries.md) | agent | closed | a waiting fence sealed before the daemon could retry a claim | `TestP6AFenceIfIdleWaitsForAClaimThatTheAgentCouldNotTake` |
| [437](bug-437-a-late-stop-after-two-slow-boots.md) | trackers | closed | after two slow boots while cut off, a late stop billed the clock's whole error | `TestALateChangeAfterTwoSlowBootsIsNotRenewedFromBeforeItsSandboxBegan` |
| [438](bug-438-a-far-time-passed-for-a-clock.md) | agent | closed | a copy took one far-ahead time for a wrong clock | `TestP9ATimeThatWasOnlyMovedDownShowsNoClock` |
| [439](bug-439-long-names-pass-memory.md) | biller | closed | long sandbox names took the biller past `--memory` | `TestLongNamesCountAgainstMemoryAndFillPages` |
| [440](bug-440-an-expired-life-cuts-a-new-one.md) | biller | closed | with `--from`, an old host that cleared up an expired life cut a new one | `TestP9AMoveFromAHostWhoseClaimWasDroppedIsUnresolved` |
| [441](bug-441-a-restored-cell-forgot-its-drop.md) | operating | closed | a dropped cell that was restored from before its drop took hosts again | `TestP7ADroppedCellThatIsRestoredFromBeforeItsDropRefusesNewHosts` |
| [442](bug-442-advice-to-give-the-bills-again.md) | store | closed | `status` advised `--bills` after they were given | `TestP8TheRemedyAsksForTheBillsOnlyUntilTheyAreGiven` |
| [443](bug-443-a-late-meter-bills-a-sleep.md) | trackers | closed | a meter from before a sleep, heard of after a restart, billed the whole sleep | `TestALateMeterFromBeforeASleepDoesNotBillTheSleep` |
| [444](bug-444-saved-meters-in-a-history-by-time.md) | trackers | closed | in a history by time, a saved meter kept an earlier change from being mended | `TestSavedMetersDoNotKeepAnEarlierChangeOfTheHistoryFromBeingMended` |
| [445](bug-445-retire-on-exit-before-retries.md) | operating | closed | `--retire-on-exit` sealed before the daemon could retry a claim | `TestP6AHostThatRetiresOnExitFirstWaitsForRetries` |
| [446](bug-446-restarts-used-up-the-inodes.md) | store | closed | restarts used up the reserve of inodes | `TestP8ABacklogLandsFromADiskWithNoFreeInode` |
| [447](bug-447-reaps-counted-as-the-lost.md) | agent | closed | reaps of sleeping sandboxes were taken for those of the lost ones | `TestP9AHostIsBusyThoughItsListHadNoRoomOrLostBothFiles` |
| [448](bug-448-a-lifted-time-passed-for-a-clock.md) | agent | closed | a far-ahead time that was moved down and up again passed for a wrong clock | `TestP9ATimeThatWasOnlyMovedDownShowsNoClock` |
| [449](bug-449-an-image-unvoids-a-meter.md) | trackers | closed | a cut-off image gave a voided meter its lease back | `TestAnImageGivesNoLeaseToAMeterThatOvertookAStop` |
| [450](bug-450-a-meter-empties-the-tail.md) | trackers | closed | an image kept its original's renews after a stop that a meter had overtaken | `TestALateStopOnAnImageTakesBackItsOriginalsMetersAndTheRenewsAmongThem` |
| [451](bug-451-a-real-stop-passes-for-an-outage-stop.md) | trackers | closed | a cut-off image moved a real stop that had a meter's time | `TestARecallMovesNoRealStopThatHasAMetersTime` |
| [452](bug-452-a-recorder-that-renames.md) | trackers | closed | a Recorder that renames tenants, sandboxes or ids is billed wrongly | `TestATrackerSavesTheSameThroughARecorderThatRenamesAndEmbedsItsJournal` |
| [453](bug-453-a-foreign-clock-outlasted-later-events.md) | agent | closed | another journal's wrong clock outlasted later events | `TestP9AnotherJournalsSlowClockMovesNoTimeThatItNeverShowed` |
| [454](bug-454-a-recalled-take-gets-a-meters-time.md) | trackers | closed | after a restart, a saved take got the time of a meter that had overtaken it | `TestAStopTakesBackItsRenewsThoughTheHistoryHasALaterMeterBeforeItsTake` |
| [455](bug-455-a-meter-out-of-order-has-a-later-size.md) | trackers | closed | a meter that is given after a later resize or wake has that size | `TestAMeterThatIsGivenAfterALaterSizeHasTheSizeOfItsOwnTime` |
| [456](bug-456-an-images-lease-reaches-into-the-outage.md) | trackers | closed | an image's longer lease reaches into its original's outage | `TestAnImageWithALongerLeaseDoesNotLengthenItsOriginalsLast` |
| [457](bug-457-a-meter-with-another-size-lands-twice.md) | trackers | closed | a cut-off image landed a meter again if it had overtaken a resize | `TestAnImageLandsNoMeterAgainThatOvertookAResize` |
| [458](bug-458-a-wake-before-a-meters-reap.md) | trackers | closed | a late change wakes a run before the reap that a meter has dated | `TestALateStopWakesARunAtAMeterThatOvertookALateResize` |
| [459](bug-459-an-images-repair-undoes-a-void.md) | trackers | closed | a cut-off image's repair of a meter lands after its original's void | `TestAnImagesRepairOfAMeterDoesNotUndoItsOriginalsVoid` |
| [460](bug-460-a-late-take-before-another-outage.md) | trackers | closed | a late take from a boot with no tracker was billed for only one lease | `TestALateTakeIsRenewedUpToTheOutageThatATrackersWakeFollows` |
| [461](bug-461-a-fast-clocks-stop-before-a-quick-reboot.md) | trackers | closed | a stop by a fast clock just before a quick reboot was billed up to that clock's time | `TestAStopByAFastClockJustBeforeAQuickRebootIsBilledToItsTrueTime` |
| [462](bug-462-a-meter-hides-an-outlived-run.md) | trackers | closed | a meter after a boot kept a late stop from billing the time before it | `TestAStopThatOutlivedItsJournalIsBilledThoughAMeterOvertakesItAfterTheBoot` |
| [463](bug-463-a-rehearsal-lost-a-wrappers-events.md) | trackers | closed | a rehearsal lost the events that a wrapper added to it | `TestP1AllThatATrackersRecorderHasConfirmedIsSaved` |
| [464](bug-464-a-rehearsal-was-retried-for-ever.md) | trackers | closed | a wrapper with its own timeout never let a tracker start |  |
| [465](bug-465-rehearsals-outran-a-flaky-wrapper.md) | trackers | closed | a wrapper that failed now and then never got a long history through |  |
| [466](bug-466-a-dropped-cell-refuses-an-adoption.md) | store | closed | a recovered dropped cell refused the adoption that its `--confirm` asked for |  |
| [467](bug-467-a-time-far-ahead-of-a-step-back.md) | agent | closed | a time far ahead of a small step back lands before its take | `TestP9ATimeFarAheadOfASmallStepBackIsNotMovedBeforeItsTake` |
| [468](bug-468-a-fast-clocks-change-before-the-last-sign-of-life.md) | trackers | closed | a fast clock's change just before the last sign of life and a quick reboot kept that clock's time | `TestAChangeByAFastClockJustBeforeTheLastSignOfLifeIsBilledFromItsTrueTime` |
| [469](bug-469-a-meter-on-each-side-of-a-reboot.md) | trackers | closed | a meter on each side of a reboot has a late stop wake a run before its reap |  |
| [470](bug-470-a-renew-before-a-first-late-take.md) | agent | closed | a renew just ahead of a slow clock went before a first take that its stop had overtaken | `TestP9ATimeJustAheadOfASlowClockDoesNotPrecedeATakeThatItsStopOvertook` |
| [471](bug-471-no-rows-during-an-upgrade.md) | biller | closed | `bills` printed no rows for a closed window during an upgrade (fixed) | `TestP9AListingThatAnUpgradeOvertakesFails` |
| [500](bug-500-a-start-ends-a-live-sandbox.md) | trackers | closed | a tracker with no history ends sandboxes that are alive | `TestATrackerTakesOverTheListedSandboxes` |
| [500](bug-500-empty-history-ends-sandboxes.md) | trackers | closed | a tracker with no history ended sandboxes that were alive |  |
| [501](bug-501-two-trackers-overlap.md) | trackers | closed | two trackers on one agent | `test_bug_501_an_earlier_tracker_is_fenced_for_good` |
| [502](bug-502-meters-wake-a-sleeper.md) | biller | closed | meters on renews woke a sleeping sandbox | `TestP9ARenewWithOnlyMetersBeginsAStayOnlyAtLevel1` |
| [503](bug-503-an-interrupted-append-doubles.md) | operating | closed | an interrupted `append` saved events twice when it was run again | `TestAnInterruptedAppendThatIsRunAgainSavesEachEventOnce` |
| [504](bug-504-two-databases-one-position.md) | store | closed | Two databases with one certificate shared a position | `TestReadersThatShareANameKeepPositionsOfTheirOwn` |
| [505](bug-505-bills-silent-about-a-loss.md) | biller | closed | `bills --to` vouched for a period with a declared loss | `TestEveryListingSaysThatItsRangeHasALossOrSomethingUnresolved` |
| [506](bug-506-a-setting-for-another-command.md) | operating | closed | a setting took another command's meaning | `TestASettingNeverTakesAnotherCommandsMeaning` |
| [507](bug-507-paths-that-need-a-shell.md) | operating | closed | `db: ~/x.db` made a second database | `TestAPathThatNeedsAShellIsRefused` |
| [508](bug-508-data-in-memory.md) | operating | closed | data on tmpfs was confirmed, and lost at a reboot | `TestDataInMemoryIsRefusedUnlessAllowed` |
| [509](bug-509-other-local-users.md) | access | closed | any local user could run a loopback cell | `TestALoopbackPortWithNoTLSIsClosedToOtherUsers` |
| [510](bug-510-libpq-settings.md) | biller | closed | libpq's settings passed `--check-config` and then failed |  |
| [511](bug-511-dead-s3-connection.md) | archive | closed | a dead connection to S3 was never replaced | `TestADeadConnectionIsReplaced` |
| [512](bug-512-slow-s3-request.md) | archive | closed | a request to S3 that was progressing timed out | `TestASlowUploadOutlastsTheTimeout` |
| [513](bug-513-archive-no-dataset.md) | archive | closed | pyarrow and Polars could not open the archive | `TestDuckDBQueriesTheArchiveAsItLies` |
| [514](bug-514-a-workloads-second-document.md) | checks | closed | a workload's second YAML document was dropped | `TestAWorkloadIsOneDocument` |
| [515](bug-515-a-flags-variable.md) | operating | closed | `PLIMSOLL_S3_TIMEOUT` was ignored | `TestEveryFlagTakesTheVariableThatItsHelpNames` |
| [516](bug-516-a-pause-passed-for-a-step.md) | operating | closed | a pause between the two clocks passed for a step | `TestAPauseBetweenTheTwoClocksIsNoStep` |
| [517](bug-517-a-lost-slow-boot-overlapped.md) | agent | closed | a lost boot with a slow clock was placed over the boot before it | `TestP9ALostSlowBootIsPlacedAfterALongBootWithARightClock` |
| [518](bug-518-a-lease-of-zero.md) | agent | closed | a lease of 0 had two meanings | `TestALeaseOfZeroCoversNothing` |
| [519](bug-519-a-commit-number-from-the-future.md) | biller | closed | a commit number from the future gave no rows and exit status 0 | `TestACommitNumberFromTheFutureIsRefused` |
| [520](bug-520-open-windows-left-out.md) | biller | closed | listings of open windows were short, with exit status 0 | `TestAListingOfOpenWindowsIsWholeOrAnError` |
| [521](bug-521-cmp-or-runs-every-step.md) | checks | closed | `cmp.Or` ran every step after one had failed | `TestNoStepsAreChainedWithCmpOr` |
| [522](bug-522-losses-as-counts.md) | operating | closed | the pages gave losses as counts | `TestEachLossNamesItsHostCellAndReason` |
| [523](bug-523-dead-biller-green.md) | operating | closed | a dead or missing biller was green | `TestAMissingOrDeadBillerShowsLongBeforeItsWindowEnds` |
| [524](bug-524-misleading-remedies.md) | operating | closed | remedies misled |  |
| [525](bug-525-slow-issuing.md) | access | closed | certificates were issued one at a time | `TestIssuingDoesNotWaitForTheCAsLock` |
| [526](bug-526-tests-on-busy-cores.md) | checks | closed | two tests failed on busy cores (partly fixed) |  |
| [540](bug-540-a-refused-address-stayed-refused.md) | operating | closed | `cell add` refused an address for good, once an old replica had been there |  |
| [550](bug-550-a-refused-append-missed-a-wrong-clock.md) | checks | closed | a refused append did not show the journal a wrong clock | `TestBoots` |
| [560](bug-560-two-trackers-on-one-go-journal.md) | trackers | closed | two trackers on one Go journal each renew what the other has ended | `TestASecondTrackerFencesTheFirst` |
| [561](bug-561-rare-tracker-histories.md) | trackers | closed | about one seeded history in 4,000 was misbilled by a few seconds | `TestP9TheBillsOfTrackersAreWhatRan` |
| [580](bug-580-a-doubted-event-covered-past-its-successor.md) | biller | closed | a doubted event covered up to an adopt beyond its host's next event |  |
| [581](bug-581-a-wakes-label-was-searched-for-ever.md) | biller | closed | the biller searched for a wake's label for ever |  |
| [582](bug-582-a-note-passed-for-a-beginning.md) | biller | closed | a note passed for a sandbox's beginning | `TestP9ASandboxWhoseBeginningWasDroppedIsUnresolved` |
| [583](bug-583-late-events-searched-the-whole-trail.md) | biller | closed | each late event searched all of its host's recent events | `TestALateStopCostsTheSameHoweverManySandboxesItsHostHas` |
| [590](bug-590-the-archivers-mount-returns.md) | archive | closed | the archiver stayed down after its mount returned |  |
| [615](bug-615-a-reader-removed-anothers-position.md) | store | closed | a reader that names no owner removed the biller's position | `TestReadersThatShareANameKeepPositionsOfTheirOwn` |
| [616](bug-616-advice-to-restart-a-replaced-biller.md) | operating | closed | after a database was moved, `status` advised restarting a biller that was running | `TestP1RetentionWaitsForEachDatabaseAndArchiveThatShareACertificate` |
| [617](bug-617-bills-of-level-2-and-an-old-survivor.md) | operating | closed | `cell recover --bills` did not say that the survivor's release was too old | `TestP7ARecoveredCellRegainsItsLevel` |
| [618](bug-618-indexing-with-no-window.md) | readers | closed | a replica that was added back to its cell could panic while indexing | `TestTheLogOfAReplicaWithNoCellIsNotIndexed` |
| [635](bug-635-an-old-stop-given-again-ended-a-later-run.md) | agent | closed | an old stop that was given again ended a later run at the agent's next restart | `TestBug635AReplyNamesTheOldChangesThatWereGivenAgain` |
| [636](bug-636-the-list-lost-a-resize-behind-an-assumed-reap.md) | agent | closed | the list lost a late resize that an assumed reap had overtaken | `TestBug636TheListKeepsAResizeThatAnAssumedReapOvertook` |
| [637](bug-637-meters-given-again-were-a-conflict.md) | agent | closed | meters that were given again to a later tracker were refused as a conflict | `TestBug637MetersThatAreGivenAgainToATrackerWithOtherSetsAreDuplicates` |
| [638](bug-638-one-failed-answer-ended-a-sandbox.md) | trackers | closed | one failed or wrong answer of `alive` ended a sandbox that had no history |  |
| [639](bug-639-a-start-between-the-list-and-the-fence.md) | trackers | closed | a sandbox that the old daemon started during a takeover was ended |  |
| [640](bug-640-a-missing-note-dated-before-the-death.md) | trackers | closed | a `missing` note was dated before the death that it had seen | `test_bug_640_a_death_during_the_first_question_does_not_make_an_absence_free` |
| [641](bug-641-a-take-saved-during-a-takeover.md) | agent | closed | a take that the old daemon saved during a takeover began no run | `TestBug641ATakeThatTheEarlierDaemonSavedDuringATakeoverBeginsItsRun` |
| [642](bug-642-the-renews-of-0-3-were-not-recognized.md) | agent | closed | the sandboxes of a real tracker of release 0.3 were not recognized |  |
| [643](bug-643-a-full-list-in-place-of-a-history.md) | trackers | closed | with no history, sandboxes that the list had dropped went unrenewed in silence |  |
| [644](bug-644-a-resize-before-an-assumed-end.md) | agent | closed | a resize from just before a sandbox's stop was refused by a tracker with no history | `TestBug644AResizeTakesBackAnAssumedEnd` |
| [645](bug-645-a-stop-saved-during-a-takeover.md) | trackers | closed | after a wrong clock, a stop that the old daemon saved during a takeover was passed over | `TestBug645AStopThatTheEarlierDaemonSavedDuringATakeoverCountsAfterAWrongClock` |
| [646](bug-646-a-stop-aged-in-the-clients-queue.md) | trackers | closed | a stop that waited out `--max-late` in the Python client's queue was refused | `test_bug_646_a_stop_that_grows_too_old_while_the_agent_runs_takes_effect` |
| [647](bug-647-an-old-stop-refused-the-next-resize.md) | agent | closed | an old stop that was given again made the tracker refuse a resize in the same request | `TestBug647AnOldStopInTheSameRequestRefusesNoResize` |
| [648](bug-648-a-lone-stop-under-a-fast-clock.md) | trackers | closed | a stop that a fast clock had dated ended the next run at the agent's restart | `test_bug_648_a_history_begins_with_no_confirmed_stop` |
| [649](bug-649-an-old-stop-that-the-history-skipped.md) | agent | closed | an old stop that the history had skipped ended a later run when it was given again | `TestBug649AnOldStopThatTheHistorySkippedEndsNoLaterRun` |
| [660](bug-660-a-stalled-disk-ended-a-resume.md) | operating | closed | a stalled disk made a repeated stream pass for a new one | `TestAnInterruptedAppendThatIsRunAgainSavesEachEventOnce` |
| [680](bug-680-a-copy-dropped-a-meter-with-other-dimensions.md) | agent | closed | a cut-off copy dropped a meter that reused an id with other dimensions | `TestP1ACutOffImageLandsAMeterThatReusesAnIDWithOtherDimensions` |
| [690](bug-690-a-stray-resize-revived-a-sandbox.md) | trackers | closed | a late take made a stopped sandbox run on at size zero | `TestTheRarestHistoriesAreBilledAsTheyRan` |
| [691](bug-691-more-rare-tracker-histories.md) | trackers | closed | under narrower excuses, about one seeded history in 3,000 is misbilled | `TestTheRarestHistoriesAreBilledAsTheyRan` |
| [700](bug-700-a-stream-held-for-ever.md) | operating | closed | a stream that began like an interrupted one was held back, and lost at a signal | `TestAStreamIsHeldOnlyUntilItDiffersFromAnInterruptedOne` |
| [701](bug-701-a-shorter-rerun-doubled.md) | operating | closed | a rerun whose input ended early saved its events again | `TestAnInputThatEndsWithinAnInterruptedOneIsNotSavedAgain` |
| [702](bug-702-another-name-of-the-agent.md) | operating | closed | a rerun under another name of the agent saved events again | `TestAnAppendIsResumedUnderAnotherNameOfItsAgent` |
| [703](bug-703-a-rerun-under-sudo.md) | operating | closed | root's rerun of another user's append saved events again | `TestAnAppendUnderSudoDoesNotRepeatAnotherUsersInterruptedOne` |
| [704](bug-704-a-stream-needed-tmpdir.md) | operating | closed | `append --stream` failed with no temporary directory | `TestAStreamNeedsNoTemporaryDirectory` |
| [705](bug-705-an-archive-in-memory.md) | operating | closed | an archive on tmpfs was accepted | `TestDataInMemoryIsRefusedUnlessAllowed` |
| [706](bug-706-escapes-taken-for-a-variable.md) | operating | closed | a `file://` URL with two escapes was refused | `TestAPathThatNeedsAShellIsRefused` |
| [730](bug-730-carried-events-passed-for-misnamed.md) | checks | closed | carried events passed for misnamed events of release 0.2 | `TestBoots` |
| [731](bug-731-a-renew-undid-a-change-of-its-time.md) | trackers | closed | a renew undid a change of its own time | `TestATrackerTakesOverTheListedSandboxes` |
| [735](bug-735-a-restored-journal-lacked-sandboxes-in-silence.md) | trackers | closed | a restored journal lacked sandboxes in silence | `TestBug735AnImageRefusesTheNameOfASandboxWhichItsOriginalBegan` |
| [736](bug-736-a-disordered-change-of-a-dropped-sandbox.md) | agent | closed | a change that comes out of order misleads the record of a dropped sandbox |  |
| [740](bug-740-a-start-doubted-its-own-run.md) | trackers | closed | a start that an unseen clock had dated ended its own run | `TestBug740AStartThatAnUnseenClockDatedDoesNotEndItsOwnRun` |
| [741](bug-741-a-takeover-after-a-wrong-clock.md) | trackers | closed | after a wrong clock, changes that the old daemon saved during a takeover were passed over | `TestBug741ChangesThatTheEarlierDaemonSavedAfterTheHistoryCountAfterAWrongClock` |
| [742](bug-742-a-time-that-two-clocks-showed.md) | trackers | closed | a bare time that two clocks showed was dated after the next change | `TestBug742ABareTimeThatASlowBootShowsAgainIsDatedByTheNextChange` |
| [743](bug-743-a-late-resize-of-an-abandoned-run.md) | trackers | closed | a late resize was refused, with its meters, once a tracker had assumed the end of its run | `TestATrackerTakesOverTheListedSandboxes` |
| [744](bug-744-a-clock-that-only-python-saw.md) | trackers | closed | the Python client let the agent take a wrong clock for true | `test_bug_744_a_change_by_a_clock_that_the_agent_never_saw_is_billed_at_its_true_time` |
| [745](bug-745-a-clock-that-only-the-tracker-saw.md) | trackers | closed | a Go tracker misdates a late change by a clock that its journal never saw | `TestBug745ALateChangeByAClockThatOnlyTheTrackerSawIsBilledFromItsTrueTime` |
| [746](bug-746-no-renew-after-a-step.md) | trackers | closed | a sandbox that starts just before a step forward gets no renew at its end | `TestBug746ASandboxThatStartsJustBeforeAStepForwardIsBilledAfterIt` |
| [750](bug-750-an-unchecked-sign-of-life-was-a-floor.md) | agent | closed | an unchecked sign of life was taken for a floor | `TestP9ASignOfLifeByAnUncheckedClockMovesNoLaterBoot` |
| [751](bug-751-five-owners-displaced-each-other.md) | store | closed | five owners displaced each other for ever | `TestMoreOwnersThanMayConnectLeaveTheFirstOneToFinish` |
| [752](bug-752-a-right-clock-that-only-a-daemon-read.md) | agent | closed | a right clock that only a daemon read is not believed | `TestP9ALostBootGoesByARightClockThatOnlyADaemonRead` |
| [770](bug-770-a-worked-out-time-goes-by-another-clock.md) | agent | closed | a time that a daemon works out from a wrong clock can go by another clock |  |
| [790](bug-790-a-repeated-take-overrules-an-assumed-end.md) | trackers | closed | a take that is given again overrules the assumed end of its run | `TestATrackerTakesOverTheListedSandboxes` |
| [791](bug-791-a-resize-without-its-start.md) | trackers | closed | a resize that is given before its start prolonged a dead run | `TestBug791AResizeWithoutItsStartProlongsADeadRun` |
| [800](bug-800-explain-left-a-scratch-file-open.md) | biller | closed | An explanation left a scratch file open | `TestP9LinesAreThoseOfTheNaiveRules` |
| [820](bug-820-hanging-up-discards-the-batch-before-damage.md) | agent | closed | a host that hangs up at damage loses the batch before it, again and again | `TestTheEventsBeforeADamagedOneLandBeforeTheHostReconnects` |
| [821](bug-821-faults-of-the-first-drop.md) | checks | closed | faults of the first version of the drop | `TestP11` |
| [830](bug-830-a-gate-trusted-a-replaying-peer.md) | store | closed | a restart gate trusted a peer that had yet to replay a change of members | `TestP1AnOldDiskWaitsForAPeerThatHasYetToReplayASwap` |
| [840](bug-840-the-first-election-was-counted.md) | checks | closed | the simulator counted a cell's first election | `TestTheFirstTermOutlastsALookThatFails` |
| [841](bug-841-the-checker-waited-for-a-dead-replica.md) | checks | closed | the checker ran out of time beside a destroyed replica | `TestManifestsAreAskedForAgainSideBySide` |
| [850](bug-850-a-stream-of-joins-froze-the-watermark.md) | store | closed | a stream of joins froze the watermark | `TestAStreamOfJoinsAndLeavesDoesNotHoldTheWatermark` |
| [851](bug-851-overload-was-called-healthy.md) | agent | closed | overload outlasted its cause, and was called healthy | `TestAHostWhoseBatchesDoNotLandTurnsToBacklog` |
| [860](bug-860-bare-readers-taken-for-billers.md) | readers | closed | any stream without ids was taken for a biller's | `TestBug860BareReadersOfHistoryTakeTurnsAndARegisteredBillerDoesNot` |
| [880](bug-880-a-journal-took-its-own-landings-for-anothers.md) | agent | closed | a journal took its own landings for another journal's | `TestBug880AJournalThatReturnsUnderANewEpochMarksNoTimeAsGuessed` |
| [895](bug-895-four-unmarked-times-under-wrong-clocks.md) | checks | closed | four ways in which a wrong clock billed a wrong time with no mark | `TestP11` |
| [896](bug-896-a-retirement-that-readers-saw-as-a-drop.md) | agent | closed | a retirement that readers saw only as a drop | `TestP6AHostThatIsDroppedWhileItRetiresIsSeenToRetire` |
| [897](bug-897-a-busy-copy-never-took-an-epoch.md) | checks | closed | a busy copy never took an epoch of its own | `TestP11` |
| [905](bug-905-a-standby-hid-its-failures.md) | biller | closed | A standby hid its own failures | `TestBug905AStandbyNamesAScratchDirectoryThatFails` |
| [906](bug-906-the-trail-filled-the-scratch-disk.md) | biller | closed | The trail took scratch space that billing needed | `TestBug906TheTrailLeavesAFullScratchDiskToWhatBillingNeeds` |
| [907](bug-907-a-boot-of-an-ended-life-came-back.md) | biller | closed | A boot of an ended life came back unnoticed | `TestP9TrackedBillsAreThoseOfTheNaiveRules` |
| [915](bug-915-one-sector-lost-a-volume.md) | store | closed | one bad sector lost a whole volume | `TestBug915OneBadSectorLosesTwoChunksAtMost` |
| [916](bug-916-a-cut-volume-could-not-be-copied.md) | store | closed | a volume that a recovery had cut could not be copied |  |
| [917](bug-917-the-scrub-skipped-a-table.md) | store | closed | the scrub stopped checking a repaired volume's table | `TestBug917EachScrubMendsTheTableOfAVolumeWhoseFirstChunkWasRepaired` |
| [918](bug-918-a-repaired-volume-stayed-unpacked.md) | store | closed | a repaired volume stayed unpacked |  |
| [919](bug-919-readers-closed-each-others-volumes.md) | store | closed | readers of three volumes closed each other's after every read | `TestBug919ReadersOfManyVolumesDoNotOpenATableForEachRead` |
| [920](bug-920-silence-while-a-volume-opened.md) | readers | closed | a stream fell silent while a volume opened | `TestBug920AStreamHasHeartbeatsDuringASlowRead` |
| [925](bug-925-a-time-corrected-past-its-append.md) | checks | closed | a time that was corrected to after its append had no mark | `TestP7AndP9` |
| [926](bug-926-one-wrong-clock-got-two-shifts.md) | checks | closed | one wrong clock got two shifts | `TestBoots` |
| [927](bug-927-ids-before-a-welcome-were-never-read.md) | checks | closed | ids that landed just before a welcome were never read | `TestP9` |
| [928](bug-928-a-time-from-before-a-pause.md) | checks | closed | a caller's time from before a pause had no mark | `TestP7AndP9` |
| [929](bug-929-times-from-before-the-first-enrolment.md) | checks | closed | an unchecked clock misplaced a caller's time | `TestP7AndP9` |
| [935](bug-935-a-dropped-copy-undid-a-resize.md) | checks | closed | A dropped copy undid a resize | `TestP10Bills` |
| [936](bug-936-a-silent-host-sized-the-next-life.md) | checks | closed | A silent host gave its size to the name's next life | `TestP9TheRulesGiveWhatReallyRan` |
| [940](bug-940-maybe-billed-after-the-recovery.md) | biller | closed | `maybe_billed` for events from after the recovery | `TestBug940ARestartAfterARecoveryListsOnlyMetersFromBeforeIt` |
| [960](bug-960-a-preview-outgrew-the-memory.md) | biller | closed | A preview of one huge tenant outgrew the memory | `TestAMillionLinesOfOneTenantStayWithinTheMemory` |
| [970](bug-970-a-page-never-passes-a-rate-limit.md) | delivery | closed | a page never passed a webhook's rate limit | `TestAPageGetsThroughAnEndpointThatTakesOnlyAFewRequestsAtATime` |
| [1010](bug-1010-a-retry-under-a-slow-clock.md) | checks | closed | a retry under a slow clock landed twice with no mark | `TestP11` |
| [1011](bug-1011-an-unshifted-stamp-after-a-recovery.md) | checks | closed | a wrong stamp landed uncorrected after a recovery | `TestBoots` |
| [1012](bug-1012-a-lost-id-under-a-copys-epoch.md) | checks | closed | a lost id was not read from a copy's epoch | `TestP10` |
| [1013](bug-1013-a-believed-clock-taken-for-the-latest-time.md) | checks | closed | a slightly slow clock was taken for the latest time | `TestP10` |
| [1014](bug-1014-a-repeat-that-a-recovery-lets-through.md) | checks | closed | a copy's retry is billed again after a recovery | `TestP11` |
| [1020](bug-1020-a-frozen-commit-ended-only-once.md) | biller | closed | a standby waited behind a frozen commit | `TestBug1020AStandbyEndsAFrozenCommitThatBeganJustBeforeTheTakeover` |
| [1021](bug-1021-billed-slices-stayed-in-memory.md) | biller | closed | billed slices stayed in memory | `TestBug1021ALargeBatchKeepsNoBilledSliceInMemory` |
| [1022](bug-1022-an-ignored-renew-is-not-counted.md) | biller | closed | a window's count `ignored` was one too low | `TestP10RowsClosedEarlyAreThoseOfTheWholeWindow` |
| [1030](bug-1030-a-volume-could-not-be-trimmed.md) | store | closed | 1030: a full disk could not trim a volume | `TestBug1030ATrimFreesAFullDiskOfAVolumeWhereverItIsInterrupted` |
| [1031](bug-1031-a-biller-waited-for-other-readers-volumes.md) | store | closed | 1031: a biller waited for other readers' volumes |  |
| [1050](bug-1050-usage-was-charged-into-the-future.md) | biller | closed | live usage was charged into the future | `TestBug1050AnEventDatedAheadDoesNotChargeTheFuture` |
| [1051](bug-1051-bills-follow-gave-up-at-its-start.md) | biller | closed | `bills --follow` gave up at its start | `TestBug1051BillsFollowWaitsOutADatabaseThatFailsAtItsStart` |
| [1065](bug-1065-a-window-closed-again-differently-gave-no-410.md) | biller | closed | a window that closed again with other rows gave no 410 | `TestAFollowerIsToldOfAWindowThatIsClosedAgainWithOtherRows` |
| [1066](bug-1066-one-rows-500-stalled-every-tenant.md) | delivery | closed | one row's 500 stalled every tenant | `TestARowThatAlwaysDrawsA500HoldsUpNoOtherTenant` |
| [1067](bug-1067-a-restored-state-forgot-kafkas-refused-rows.md) | delivery | closed | a restored state forgot rows that Kafka had refused | `TestRefusedRowsAreNotForgottenWhenTheirStateIsRestored` |
| [1068](bug-1068-stripe-kept-a-row-that-had-gone.md) | delivery | closed | Stripe kept a row that the bills no longer had | `TestASentRowThatStartingOverNoLongerGivesIsListed` |
| [1085](bug-1085-equal-meters-with-one-time-were-billed-once.md) | trackers | closed | equal meters with one time were billed once |  |
| [1086](bug-1086-a-failed-relay-ended-its-hosts-sessions.md) | store | closed | a failed relay ended its hosts' sessions | `TestP2RelayedEventsLandOnceWhenTheRelayFails` |
| [1087](bug-1087-a-slow-relay-stayed-in-use.md) | store | closed | a slow relay stayed in use | `TestBug1087ATrunkIsOfferedOnlyWhileItIsQuick` |
| [1088](bug-1088-a-restarted-signer-forgot-revocations.md) | access | closed | a restarted signer forgot revocations | `TestBug1088ARestartedSignerRemembersWhatItsListHasLost` |
| [1105](bug-1105-a-larger-binary-and-the-agents-memory.md) | trackers | closed | A larger binary took a tracker's agent past 64 MiB |  |
| [1115](bug-1115-waits-for-grants-held-the-watermark.md) | agent | closed | Waits for grants held the watermark | `TestCallsThatWaitForGrantsInTurnDoNotHoldTheBoundForEver` |
| [1120](bug-1120-a-stop-that-outlasts-the-calm.md) | checks | closed | a simulated stop outlasts the calm | `TestP11SparesHealthyHosts` |
| [1130](bug-1130-a-stopped-biller-rewrote-a-rivals-log.md) | biller | closed | a biller that was stopped as it started could corrupt a SQLite database | `TestP9TrackedBillsAreTheSameAcrossRestartsAndRivals` |
| [1131](bug-1131-closing-one-database-ended-anothers-locks.md) | biller | closed | closing a SQLite database ended the locks of its other users in the process | `TestClosingAFileLeavesTheLocksOfAnother` |
| [1132](bug-1132-a-recovery-overlooked-the-space-that-it-frees.md) | store | closed | a recovery overlooked the space that it frees | `TestP1ASurvivorSalvagesWhatFollowsItsDamage` |
| [1133](bug-1133-a-standby-once-did-not-take-over.md) | checks | closed | A standby once did not take over | `TestAStandbyGoesOnWhenItsBillerIsKilledOrFrozen` |
| [1140](bug-1140-crowded-leaders-gave-way-for-their-own-loss.md) | store | closed | crowded leaders gave way for loss that they caused | `TestBug1140ACrowdedLeaderGivesWayOnlyIfLossDelaysItsCommits` |
| [1141](bug-1141-queries-kept-a-stalled-cell-from-catching-up.md) | store | closed | queries kept a stalled cell from catching up | `TestBug1141PollersOfAStalledCellLeaveMostOfTheLoopFree` |
| [1142](bug-1142-a-full-cell-is-slow-to-catch-up.md) | store | closed | a cell at its limit is slow to catch up after an outage | `TestAStallAddsLittleToTheLeadersWork` |
| [1143](bug-1143-stripe-delivery-stands-after-a-lost-state.md) | delivery | closed | delivery to Stripe stood for minutes after a lost state | `TestALostStateStopsAndThenSendsExactlyWhatStripeLacks` |
| [1150](bug-1150-a-history-decided-which-meter-came-first.md) | trackers | closed | a history decided which meter of one time came first | `TestP9MetersOfOneTimeAreEachBilledOnce` |
| [1155](bug-1155-stripe-charged-twice-under-a-changed-mapping.md) | delivery | closed | Stripe charged twice after a lost state and a changed mapping | `TestALostStateStopsUnderAChangedMappingUnlessFromIsAfterAllThatWasSent` |
| [1156](bug-1156-a-credit-hid-sent-usage.md) | delivery | closed | a credit hid usage that a lost state had sent | `TestInvoicesEqualTheBillsWhateverFails` |
| [1160](bug-1160-a-forgotten-sleeper-woke-with-its-namesakes-size.md) | biller | closed | a forgotten sleeper woke with its namesake's size | `TestP9LivesThatAreForgottenOneByOneChangeNoLaterCharge` |
| [1161](bug-1161-a-lost-early-row-changed-with-no-410.md) | biller | closed | a lost early row changed with no 410 | `TestBug1161AFollowerIsToldOfALostEarlyRowOfABillerThatForgot` |
| [1175](bug-1175-small-pauses-moved-an-earlier-time.md) | checks | closed | small pauses moved a time from before them | `TestBoots` |
| [1176](bug-1176-a-future-time-is-marked-needlessly.md) | checks | closed | a future time can be marked as guessed needlessly | `TestBoots` |
| [1180](bug-1180-a-read-with-no-cursor-could-expire.md) | readers | closed | a read with no cursor could expire | `TestBug1180AReadWithNoCursorOutlivesRetention` |
| [1181](bug-1181-a-403-that-needs-no-tls.md) | operating | closed | the manual promised a 403 that comes only without TLS |  |
| [1182](bug-1182-a-webhook-request-one-byte-too-long.md) | delivery | closed | a webhook request was one byte too long |  |
| [1183](bug-1183-stripe-got-a-credit-twice.md) | delivery | closed | Stripe got a credit twice after a lost state |  |
| [1184](bug-1184-from-dropped-held-usage.md) | delivery | closed | setting `from` dropped what a lost state was holding | `TestACreditThatWentInPiecesIsGivenOnceThoughTheStateIsLostOrRestored` |
| [1185](bug-1185-an-assumed-end-preceded-the-true-one.md) | trackers | closed | an assumed end preceded the true one | `TestBug1185AChangeWhileTheTrackerStartsIsBilledFromItsOwnTime` |
| [1190](bug-1190-a-recovery-gave-up-on-a-working-survivor.md) | store | closed | a recovery gave up on a survivor that was at work | `TestBug1190ADamagedFileIsNotReadAgainForEachOfItsEntries` |
| [1191](bug-1191-a-rescue-that-worked-was-reported-as-failed.md) | operating | closed | a rescue that worked was reported as failed | `TestRescueOutlastsAProgramThatHangsFailsOrPrintsNonsense` |
| [1215](bug-1215-a-delayed-no-preceded-the-stop.md) | trackers | closed | a delayed no preceded the stop |  |
| [2000](bug-2000-a-second-meter-of-one-time-was-lost.md) | trackers | closed | a second meter of one time was lost | `TestP9MetersOfOneTimeAreEachBilledOnce` |
| [2001](bug-2001-workers-equal-meters-counted-once.md) | trackers | closed | workers' equal meters counted once |  |
| [2002](bug-2002-a-clock-put-right-frees-time.md) | agent | closed | a clock that was put right freed the time since the last renew | `TestP9AClockThatIsPutRightFreesNoTime` |
| [2003](bug-2003-a-returning-sandbox-got-its-old-gpus.md) | trackers | closed | a returning sandbox got its old GPUs |  |
| [2004](bug-2004-a-reused-name-inherited-gpus.md) | trackers | closed | a reused name inherited GPUs |  |
| [2005](bug-2005-a-restart-revived-an-earlier-lifes-gpus.md) | trackers | closed | a restart revived an earlier life's GPUs |  |
| [2006](bug-2006-a-queued-resize-overtook-a-later-wake.md) | trackers | closed | a queued resize overtook a later wake |  |
| [2007](bug-2007-a-long-stall-undid-resizes.md) | trackers | closed | a long stall undid resizes |  |
| [2008](bug-2008-a-crowded-tracker-refused-its-own-history.md) | trackers | closed | a crowded tracker refused its own history |  |
| [2009](bug-2009-queued-answers-were-dropped.md) | trackers | closed | queued answers were dropped |  |
| [2010](bug-2010-a-meter-in-a-history-revived-the-dead.md) | trackers | closed | a meter in a history revived the dead |  |
| [2011](bug-2011-a-meter-lost-its-dimensions.md) | agent | closed | a meter lost its dimensions |  |
| [2012](bug-2012-a-queued-meter-took-the-next-dimensions.md) | trackers | closed | a queued meter took the next dimensions |  |
| [2013](bug-2013-a-gateways-meters-woke-a-sandbox.md) | biller | closed | meters on another host's renews woke a sandbox | `TestP9ASandboxWhoseBeginningWasDroppedIsUnresolved` |
| [2014](bug-2014-a-forced-exit-left-sandboxes-running.md) | agent | closed | a forced exit left sandboxes running, and exited 0 |  |
| [2015](bug-2015-a-sandbox-outlived-a-forced-exit.md) | agent | closed | a sandbox that outlived a forced exit ran free | `TestP9ASandboxThatOutlivesAForcedExitIsChargedThroughout` |
| [2016](bug-2016-a-daemon-on-another-kernel-was-undercharged.md) | trackers | closed | a daemon on another kernel was undercharged |  |
| [2017](bug-2017-a-retry-with-other-labels-was-refused.md) | trackers | closed | a retry with other labels was refused |  |
| [2018](bug-2018-a-slow-alive-never-started.md) | trackers | closed | a tracker with a slow `alive` never started |  |
| [2019](bug-2019-record-hung-in-a-forked-child.md) | trackers | closed | `record` hung in a forked child |  |
| [2020](bug-2020-append-saved-part-of-a-bad-file.md) | operating | closed | append saved part of a bad file, and named the wrong event | `TestAMistakeThatOnlyTheAgentCanFindIsNamedByItsLine` |
| [2021](bug-2021-threads-never-failed-over.md) | trackers | closed | threads never failed over |  |
| [2030](bug-2030-an-early-invoice-hid-a-loss.md) | biller | closed | an invoice of rows that closed early hid a loss | `TestBug2030RowsThatCloseEarlyHaveTheirLossesAndDrops` |
| [2031](bug-2031-a-recovery-charged-a-reaped-sandbox.md) | biller | closed | after a recovery, a sandbox whose reap was billed ran again | `TestBug2031LaterBillsNeedNothingOfTheCellsClosedWindows` |
| [2032](bug-2032-a-lost-cell-charged-a-reaped-sandbox.md) | biller | closed | after `--lost-cell`, a sandbox whose reap was billed ran again | `TestBug2032AReapThatWasBilledOutlivesItsCell` |
| [2033](bug-2033-a-down-cells-usage-was-forgotten.md) | biller | closed | the biller deleted the last copy of a dead cell's usage | `TestBug2033NoCheckpointIsDroppedForRoomWhileACellIsDown` |
| [2034](bug-2034-a-cut-off-leader-stopped-all-bills.md) | biller | closed | a leader that was cut off in a write stopped all bills | `TestBug2034AStandbyGoesOnWhenItsLeaderStopsWhileStoringProvisionalRows` |
| [2035](bug-2035-frozen-provisional-rows-blocked-a-standby.md) | biller | closed | a frozen leader's provisional rows blocked its standby | `TestBug2035NoWindowWaitsForProvisionalRows` |
| [2036](bug-2036-an-outage-froze-provisional-rows.md) | biller | closed | an outage froze provisional rows for twenty times its length | `TestBug2036OnlyPreviewsThatStaySlowEarnALongRest` |
| [2037](bug-2037-lost-commits-went-unnoticed-in-a-stall.md) | biller | closed | lost commits went unnoticed in a stall | `TestBug2037LostWindowsCloseAgainDuringAStall` |
| [2038](bug-2038-dropped-sizes-were-free.md) | biller | closed | sizes that only a dropped claim gave were free, and not listed | `TestBug2038ASandboxThatInheritsDroppedSizesIsUnresolved` |
| [2039](bug-2039-a-long-lease-was-free.md) | biller | closed | a lease that outlasted retention was free, and not listed | `TestBug2039TheFirstWindowAfterRetentionSaysThatALongLeaseMayBeFree` |
| [2040](bug-2040-a-partial-restore-was-accepted.md) | biller | closed | a restore that lacked lines or adjustments was accepted |  |
| [2041](bug-2041-a-doubt-that-spanned-an-invoice.md) | biller | closed | a doubt that spanned a whole invoice was not mentioned | `TestBug2041ADoubtIsNamedInEveryRangeThatItSpans` |
| [2042](bug-2042-a-dropped-cell-hid-a-drop.md) | biller | closed | `--drop-cell` left a host's drop off the bill | `TestBug2042ACellIsDroppedOnlyAfterTheWindowsThatItsLossesAndDropsTouch` |
| [2043](bug-2043-history-broke-explain.md) | biller | closed | `--history` forgot the claim of a sandbox that still ran | `TestBug2043ALifeThatAWakeGoesOnWithIsNotForgotten` |
| [2044](bug-2044-left-out-windows-counted-as-zero.md) | biller | closed | windows that `--from` left out counted as zero | `TestBug2044LiveUsageSaysThatItsRangeHasWindowsThatWereLeftOut` |
| [2045](bug-2045-explain-began-inside-a-window.md) | biller | closed | `--explain` began inside a window | `TestBug2045ExplainCoversTheWindowsThatStartInItsRange` |
| [2046](bug-2046-a-silent-primary-stopped-followers.md) | biller | closed | followers never got past a silent PostgreSQL server | `TestBug2046ASilentServerDoesNotHideTheNext` |
| [2047](bug-2047-memory-passed-without-a-warning.md) | biller | closed | the biller passed `--memory` with no warning | `TestBug2047MemoryOutsideTheHeapCountsForTheWarning` |
| [2050](bug-2050-free-usage-is-charged.md) | delivery | closed | usage that the mapping calls `unbilled` was charged | `TestUnbilledUsageIsFreeThoughAMeterPicksIt` |
| [2051](bug-2051-an-unbilled-tenant-is-charged.md) | delivery | closed | held usage was charged after its tenant became `unbilled` | `TestAWaitingEventGoesByTheMappingAtTheTimeOfSending` |
| [2052](bug-2052-usage-before-its-price.md) | delivery | closed | usage was sent with a date that no invoice covers | `TestUsageFromBeforeItsPriceWasAddedIsListedOrMoved` |
| [2053](bug-2053-a-backlog-misses-an-ended-subscription.md) | delivery | closed | a backlog was sent to an invoice that was final | `TestABacklogIsHeldForEachCustomerWithNoOpenInvoice` |
| [2054](bug-2054-start-over-erases-kept-rows.md) | delivery | closed | `--start-over` erased the only copy of refused rows | `TestStartingOverKeepsRefusedRowsAndListsWhatHasChanged` |
| [2055](bug-2055-a-lost-state-loses-a-credit.md) | delivery | closed | a lost state lost most of a credit | `TestACreditThatWentInPiecesIsGivenOnceThoughTheStateIsLostOrRestored` |
| [2056](bug-2056-a-lost-state-charges-a-remainder-twice.md) | delivery | closed | a lost state charged a remainder twice | `TestARemainderIsNotChargedAgainByANewState` |
| [2057](bug-2057-a-restored-state-loses-a-final-marker.md) | delivery | closed | after a restored state, a window never got its final marker | `TestAFinalMarkerIsNotForgottenWhenTheStateIsRestoredToTheMiddleOfItsWindow` |
| [2058](bug-2058-kafka-plaintext-beyond-loopback.md) | delivery | closed | Kafka's password and the bills left the machine in the clear | `TestABrokerThatTheClusterNamesNeedsTLSToo` |
| [2059](bug-2059-a-failed-empty-batch-stalls-for-good.md) | delivery | closed | a webhook that answers 500 to `[]` got nothing else | `TestOneBadRowOrMarkerHoldsUpNoOtherWhateverTheEndpointAnswers` |
| [2060](bug-2060-a-large-marker-stalls-delivery.md) | delivery | closed | a marker with many drops blocked all later bills | `TestAMarkerWithManyLossesAndDropsFitsAndCountsThemAll` |
| [2061](bug-2061-a-dead-http2-connection.md) | delivery | closed | delivery used a dead HTTP/2 connection for ever | `TestOnlyAFailureLeadsToANewConnection` |
| [2062](bug-2062-retries-keep-an-old-address.md) | delivery | closed | retries stayed on an old address that answered 503 | `TestOnlyAFailureLeadsToANewConnection` |
| [2063](bug-2063-a-slow-link-never-commits.md) | delivery | closed | at 1 Mbit/s nothing was committed to Kafka | `TestAPageThatTakesTooLongIsSentInSmallerOnes` |
| [2064](bug-2064-a-rate-limit-and-one-bad-row.md) | delivery | closed | under a rate limit, one bad row blocked every tenant | `TestOneBadRowOrMarkerHoldsUpNoOtherWhateverTheEndpointAnswers` |
| [2065](bug-2065-a-large-bad-row-blocks-after-a-restart.md) | delivery | closed | after a restart, a large bad row blocked every tenant | `TestOneBadRowOrMarkerHoldsUpNoOtherWhateverTheEndpointAnswers` |
| [2066](bug-2066-start-over-in-a-file-is-ignored.md) | delivery | closed | `start-over` in a config file was accepted and ignored | `TestAFlagForOneRunIsRefusedInAFileOrAVariable` |
| [2067](bug-2067-a-request-one-byte-over.md) | delivery | closed | a webhook request was one byte over its limit | `TestNoBatchPassesItsLimit` |
| [2070](bug-2070-retire-passed-a-restarted-host.md) | operating | closed | `host retire` said that a disk could be wiped, with saved events only there | `TestBug2070AListedHostThatHasRestartedSinceIsNotDone` |
| [2071](bug-2071-the-rescuer-called-a-working-host-down.md) | operating | closed | the rescuer called a working host down | `TestBug2071AReinstalledHostIsCalledDownOnlyAfterItsOwnWait` |
| [2072](bug-2072-a-slow-disk-was-dropped-for-ever.md) | store | closed | a host with a slow disk was dropped for ever | `TestP11AHostAtWorkIsNeitherDroppedNorDeclaredLost` |
| [2073](bug-2073-a-host-was-dropped-while-copying.md) | agent | closed | a returning host was dropped while it copied its backlog | `TestANewEpochCarriesABacklogWithinTheBudget` |
| [2074](bug-2074-a-host-reading-its-ids-was-dropped.md) | agent | closed | a new host was dropped while it read its ids | `TestP11AHostIsHeardWhileItBeginsAnEpochOrReadsTheLog` |
| [2075](bug-2075-a-mass-return-deadlocked.md) | store | closed | a mass return deadlocked in a small store | `TestBug2075BatchesThatWaitNeverKeepOutThoseThatTheyWaitFor` |
| [2076](bug-2076-a-late-event-jammed-a-small-store.md) | agent | **open** | one late event in a backlog filled the store | `TestABacklogWithLateEventsDrainsThroughASmallStore` |
| [2077](bug-2077-a-dropped-hosts-backlog-jams-a-small-store.md) | agent | **open** | a dropped host's backlog fills a small store | `TestABacklogWithLateEventsDrainsThroughASmallStore` |
| [2078](bug-2078-a-long-absence-holds-every-tenant.md) | store | **open** | a long absence holds up tenants that the host never had | `TestBug2078AnAbsenceHoldsOnlyItsOwnTenantsWhileThereIsRoomForItsBacklog` |
| [2079](bug-2079-lost-large-packets-were-not-carried.md) | agent | closed | a host with a wrong MTU to the leader never shipped | `TestAHostIsCarriedIfTheLeaderHearsItsHellosAndNotItsBatches` |
| [2080](bug-2080-verify-skipped-a-whole-cell.md) | archive | closed | `archive verify` passed over a cell that could not be restored | `TestBug2080EachFileThatIsGoneIsNamedAndARestartMendsIt` |
| [2081](bug-2081-verify-since-missed-a-gap.md) | archive | closed | `verify --since` passed when its first windows were missing | `TestBug2081TheFirstWindowsOfARangeAreMissed` |
| [2082](bug-2082-a-new-reader-stopped-the-archive.md) | archive | closed | a new reader stopped the archive's checkpoints | `TestBug2082AReaderNeitherBringsBackOldLogNorFillsTheArchive` |
| [2083](bug-2083-a-backlog-filled-the-archive.md) | archive | closed | after an outage, the archiver filled a volume that had room | `TestBug2083ABacklogIsArchivedInTheRoomOfItsWindows` |
| [2084](bug-2084-a-slow-verify-blamed-a-sound-archive.md) | archive | closed | a slow `verify` found no usable checkpoint in a sound archive | `TestBug2084VerifyBlamesNothingWhileAnArchiverOvertakesIt` |
| [2085](bug-2085-verify-raced-the-archiver.md) | archive | closed | `verify` named files as missing that existed | `TestBug2085AWindowThatIsWrittenDuringAListingIsNotMissed` |
| [2089](bug-2089-an-old-cell-ignored-the-prefix.md) | operating | closed | against a cell of 0.1, the list of one rack had every host | `TestBug2089ACellOfAnOlderReleaseIsRefused` |
| [2090](bug-2090-a-copied-list-revoked-nothing.md) | access | closed | after the manual's steps, a revoked operator still got in | `TestBug2090OnlyKeysAreClosedToOtherUsers` |
| [2091](bug-2091-the-charts-signer-could-read-bills.md) | operating | closed | the chart's signer could read all events and bills | `TestTheImageAndTheChart` |
| [2092](bug-2092-a-rebuilt-list-dropped-joined-hosts.md) | access | closed | a rebuilt revocation list let a revoked host back | `TestBug2092ARebuiltListHasWhatEarlierJoiningCAsRevoked` |
| [2093](bug-2093-any-reader-could-close-a-cell.md) | store | closed | any reader could close an empty cell to all hosts | `TestBug2093OnlyAnOperatorOrItsOnlyBillerClosesACellToHosts` |
| [2094](bug-2094-a-full-disk-never-renewed.md) | access | closed | a full disk could not renew its certificate, so it never shipped | `TestBug2094ARenewalThatCannotBeWrittenIsUsedAllTheSame` |
| [2095](bug-2095-a-slow-clock-refused-renewals.md) | access | closed | a host whose clock was a day slow threw away each renewal | `TestBug2095ARenewalThatIsNotYetValidIsTakenOnceThereIsReasonToDoubtTheClock` |
| [2096](bug-2096-a-port-refused-a-process-group.md) | access | closed | a loopback port refused a supplementary group, with wrong advice | `TestALoopbackPortWithNoTLSIsClosedToOtherUsers` |
| [2100](bug-2100-no-usage-while-a-host-was-away.md) | operating | closed | the fleet page said "No usage" while a tenant's host was away | `TestATenantsFiguresAreExactAndSayWhatTheyMayLack` |
| [2101](bug-2101-the-fleet-page-left-out-losses-and-drops.md) | operating | closed | the fleet page left out losses and drops | `TestATenantsFiguresAreExactAndSayWhatTheyMayLack` |
| [2102](bug-2102-billed-before-anything-was-billed.md) | operating | closed | the fleet page said "Billed before" the present, with nothing billed | `TestTheFleetPageSaysWhenBillingStarts` |
| [2103](bug-2103-one-open-window-while-every-cell-was-down.md) | operating | closed | the fleet page counted one open window while every cell was down | `TestThePagesCountAndLinkNothingThatIsDead` |
| [2104](bug-2104-a-restart-looked-like-a-slow-link.md) | agent | closed | an agent's restart looked like a slow link | `TestAHostThatHasJustStartedIsNotBlamedOnItsLink` |
| [2105](bug-2105-small-falsehoods-on-the-pages.md) | operating | closed | five false details on the pages |  |
| [2110](bug-2110-a-test-packed-what-it-then-replaced.md) | store | closed | a test packed entries that it then replaced | `TestReadsSyncsAndRetentionOverlapAppends` |
| [2111](bug-2111-a-test-stopped-reading-too-soon.md) | trackers | closed | a test stopped reading before its last events' time | `TestTheTypeScriptClient` |
| [2112](bug-2112-two-tests-got-one-port.md) | checks | closed | two tests got one port | `TestBug2112NoOtherProcessGetsAPortOnWhichNothingListens` |
| [2113](bug-2113-a-busy-biller-made-no-provisional-rows.md) | biller | closed | a saturated biller made no provisional rows | `TestBug2113APreviewDoesNotWaitForEverForABusyBiller` |
| [2114](bug-2114-psql-beside-a-link.md) | trackers | closed | the black-box check looked for psql beside a link | `TestBug2114TheBlackBoxCheckFindsPostgresThroughALink` |
| [2115](bug-2115-two-tests-assumed-an-order.md) | biller | closed | two tests assumed the order of a race | `TestStandbyThatRetentionHasPassedGoesOnFromItsRivalsCommit` |
| [2116](bug-2116-the-billers-tests-starved-each-other.md) | checks | closed | the biller's tests starved each other under the race detector |  |
| [2117](bug-2117-a-test-encoded-its-hello-after-dialling.md) | store | closed | a test encoded a large hello after it had dialled | `TestP1AJournalWithManyRunsIsWelcomed` |
| [2118](bug-2118-a-missing-tool-skipped-tests-in-ci.md) | checks | closed | a missing tool skipped tests in CI | `TestBug2118AMissingToolFailsATestOnlyInCI` |
| [2119](bug-2119-the-black-box-proxy-cut-off-a-restarted-replica.md) | checks | closed | the black-box check's proxy cut off a restarted replica |  |
| [2120](bug-2120-the-black-box-check-forgot-that-grants-outlast-their-flag.md) | checks | closed | two black-box rules forgot that grants outlast their flag |  |
| [2121](bug-2121-live-usage-claimed-a-time-that-it-had-not-read.md) | biller | closed | live usage claimed a time that it had not read | `TestBug2121LiveUsageDoesNotPassTheReadingOfTheLastPage` |
| [2122](bug-2122-a-test-of-packing-assumed-no-election.md) | store | closed | a test of packing assumed that no election comes |  |
| [2123](bug-2123-the-test-of-freezes-outruns-a-slow-preview.md) | biller | closed | under the race detector, the test of freezes outran its previews | `TestBug1133AStandbyGoesOnInWhicheverTransactionTheLeaderFreezes` |
| [2124](bug-2124-a-test-missed-unfinished-volumes.md) | store | closed | a test missed unfinished volumes until its store was full |  |
| [2125](bug-2125-the-check-refused-a-repeat-that-the-manual-allows.md) | checks | closed | the black-box check refused a repeat that the manual allows |  |
| [2126](bug-2126-the-check-refused-an-overtaken-originals-fork.md) | checks | closed | the black-box check refused the fork of an original that its clone had overtaken |  |
| [2127](bug-2127-a-recovery-without-bills-forgot-a-resumed-cell.md) | biller | closed | a recovery without the bills forgot that a cell had been resumed |  |
| [2128](bug-2128-a-start-returned-before-its-renews.md) | trackers | closed | a Go tracker's start returned before it had renewed what `Alive` vouched for |  |
| [2129](bug-2129-a-late-meter-after-a-wrong-clock.md) | trackers | closed | after a wrong clock, a late meter got the latest dimensions |  |
| [2200](bug-2200-an-outage-dropped-the-yes-after-a-no.md) | trackers | closed | an outage dropped the yes after a no |  |
| [2201](bug-2201-an-alive-that-always-says-yes-revived-the-dead.md) | trackers | closed | an `Alive` that always says yes revived the dead |  |
| [2202](bug-2202-an-early-reply-ended-a-node-process.md) | trackers | closed | an early reply ended a Node process |  |
| [2203](bug-2203-an-append-outlasted-its-timeout.md) | trackers | closed | an append outlasted its timeout |  |
| [2204](bug-2204-a-test-of-now-failed-on-a-busy-machine.md) | trackers | closed | a test of `now` failed on a busy machine |  |
| [2205](bug-2205-meters-that-aged-in-the-queue-were-lost.md) | trackers | closed | meters that aged in the queue were lost | `TestAChangeThatGrowsTooOldInTheQueueTakesEffect` |
| [2206](bug-2206-a-resize-behind-an-old-stop-was-refused.md) | trackers | closed | a resize behind an old stop was refused |  |
| [2207](bug-2207-the-rarest-histories-are-misbilled.md) | trackers | closed | the rarest histories are misbilled |  |
| [2208](bug-2208-a-meter-misses-another-hosts-dimensions.md) | trackers | closed | a meter misses another host's dimensions |  |
| [2209](bug-2209-a-restored-journal-renews-too-few.md) | trackers | closed | a restored journal renews too few sandboxes |  |
| [2210](bug-2210-a-late-resize-of-a-forgotten-run-is-refused.md) | trackers | closed | a late resize of a forgotten run is refused |  |
| [2211](bug-2211-a-change-sent-twice-left-a-gap.md) | trackers | closed | a change that was sent twice left a gap in the history | `TestRestartsAndStallsChangeNoLine` |
| [2212](bug-2212-meters-on-a-wake-lost-their-dimensions.md) | trackers | closed | meters on a wake lost their dimensions |  |
| [2213](bug-2213-an-old-change-lent-its-sets.md) | trackers | closed | an old change lent its sets to a new one |  |
| [2214](bug-2214-a-late-meter-got-the-next-runs-dimensions.md) | trackers | closed | a late meter got the next run's dimensions |  |
| [2215](bug-2215-a-no-freed-a-late-wake.md) | trackers | closed | a no about an earlier run freed a late wake |  |
| [2220](bug-2220-a-less-exact-history-doubled-meters.md) | trackers | closed | a less exact history doubled its meters |  |
| [2221](bug-2221-a-late-meter-got-a-later-resizes-dimensions.md) | trackers | closed | a late meter got a later resize's dimensions |  |
| [2222](bug-2222-a-new-client-loses-its-queue-on-an-old-agent.md) | trackers | closed | a new client loses its queue on an old agent |  |
| [2223](bug-2223-a-start-failed-before-its-cause-was-logged.md) | trackers | closed | a start failed before its cause was logged | `test_an_older_agent_is_refused_at_once` |
| [2224](bug-2224-time-near-a-reboot-is-wrong-and-unlisted.md) | trackers | closed | time near a reboot or an undated death is wrong, and unlisted |  |
| [2225](bug-2225-a-long-history-of-one-sandbox-was-slow.md) | trackers | closed | a long history of one sandbox took minutes |  |
| [2226](bug-2226-a-fine-time-hid-equal-coarse-meters.md) | trackers | closed | one fine time hid the next equal coarse meters |  |
| [2227](bug-2227-a-test-took-a-note-for-a-renew.md) | trackers | closed | a test took a note for a renew |  |
| [2228](bug-2228-replaced-dimensions-pushed-out-the-last.md) | trackers | closed | replaced dimensions pushed out other sandboxes' last ones |  |
| [2230](bug-2230-late-meters-revived-a-sandbox.md) | biller | closed | late meters revived a sandbox that died in a forced exit |  |
| [2231](bug-2231-metered-renews-leave-a-forced-reap-standing.md) | biller | closed | a sandbox whose renews all carry meters runs free after a forced exit |  |
| [2232](bug-2232-a-renew-charges-the-time-a-machine-was-off.md) | biller | closed | a renew after a forced exit charges the time that the machine was off |  |
| [2233](bug-2233-a-full-file-forgot-every-change-of-dimensions.md) | agent | closed | a full file forgot every change of dimensions |  |
| [2234](bug-2234-a-full-disk-forgets-sleepers-dimensions.md) | agent | closed | a full disk and a restart forget the dimensions of sandboxes that had just stopped |  |
| [2235](bug-2235-a-meter-within-a-lease-overrules-a-forced-reap.md) | agent | closed | a late meter within a lease overrules a forced reap |  |
| [2236](bug-2236-a-check-forbade-a-documented-refusal.md) | checks | closed | a fault test forbade a refusal that the manual requires |  |
| [2237](bug-2237-an-uptime-hid-equal-coarse-meters.md) | trackers | closed | an uptime hid equal coarse meters |  |
| [2238](bug-2238-a-float-uptime-left-changes-out.md) | trackers | closed | a float uptime left changes out of a history |  |
| [2239](bug-2239-an-exception-from-alive-is-a-yes.md) | trackers | closed | an exception from `alive` counts as a yes |  |
| [2240](bug-2240-a-resize-before-alive-answered-was-refused.md) | trackers | closed | a resize was refused while `Alive` had yet to answer |  |
| [2241](bug-2241-a-restart-after-the-fence-doubled-floats.md) | trackers | closed | an agent's restart doubled the meters of a history with float uptimes |  |
| [2242](bug-2242-go-renewed-a-history-before-it-asked-alive.md) | trackers | closed | Go renewed a history before it asked `Alive` |  |
| [2243](bug-2243-a-search-with-only-an-end-was-short.md) | trackers | closed | a search with only an end was short |  |
| [2244](bug-2244-a-replay-gave-a-late-meter-later-dimensions.md) | agent | closed | a replay gave a late meter later dimensions |  |
| [2245](bug-2245-a-slow-alive-frees-a-daemons-absence.md) | trackers | closed | in Go, a slow `Alive` can free a daemon's absence |  |
| [2246](bug-2246-one-passing-no-frees-a-daemons-absence.md) | trackers | closed | one passing no at a tracker's start frees the daemon's absence |  |
| [2250](bug-2250-a-mistyped-db-billed-everything-again.md) | biller | closed | a mistyped `--db` billed everything again |  |
| [2251](bug-2251-an-upgrade-shut-a-reading-role-out.md) | biller | closed | an upgrade shut a reading role out | `TestBug2251ARoleThatReadsTheBillsGoesOnAfterAnUpgrade` |
| [2252](bug-2252-a-restart-misbilled-a-long-runner.md) | biller | closed | after a restart, a late change of a long runner was billed wrongly |  |
| [2253](bug-2253-a-follower-stayed-on-a-stale-standby.md) | biller | closed | a follower stayed on a stale standby | `TestBug2253AFollowerUsesAStandbyOnlyWhileNoPrimaryAnswers` |
| [2254](bug-2254-live-usage-dropped-proven-time.md) | biller | closed | live usage dropped time that renews proved | `TestBug2254LiveUsageHasTheTimeThatHiddenRenewsProve` |
| [2255](bug-2255-live-usage-lacked-closed-windows.md) | biller | closed | live usage lacked closed windows in a failover | `TestBug2255LiveUsageLacksNoClosedWindowInAFailover` |
| [2256](bug-2256-an-added-cells-loss-was-on-no-bill.md) | biller | closed | an added cell's loss was on no bill | `TestBug2256ACellWithALossInAClosedWindowCannotBeAdded` |
| [2257](bug-2257-a-restart-beside-a-dead-cell-ended-live-usage.md) | biller | closed | a restart beside a dead cell ended live usage | `TestBug2257ABillerThatStartsBesideASilentCellServesLiveUsage` |
| [2258](bug-2258-a-slow-clock-shortened-a-lost-cells-loss.md) | biller | closed | a slow clock shortened a lost cell's loss | `TestBug2258ALostCellsLossLastsToTheOtherCellsPresent` |
| [2259](bug-2259-a-standby-forgot-its-doubts.md) | biller | closed | a standby forgot its own doubts | `TestBug2259AStandbyThatLacksRenewsTakesTheLeadersStateOrListsThem` |
| [2260](bug-2260-a-recovery-forgets-an-early-reap.md) | biller | closed | a recovery forgot a reap in a row that closed early | `TestBug2260AReapInARowThatClosedEarlyOutlivesItsCell` |
| [2261](bug-2261-a-copy-shares-its-originals-position.md) | biller | closed | a copy of a billing database shares its original's position | `TestBug2261TheSlowerOfTwoRunningCopiesTakesAPositionOfItsOwn` |
| [2262](bug-2262-a-frozen-biller-keeps-sqlites-lock.md) | biller | **open** | a frozen biller keeps SQLite's lock | `TestBug2262AStandbyTakesOverFromABillerThatFrozeInACommitToSQLite` |
| [2263](bug-2263-a-transcript-needed-its-lost-cell.md) | biller | closed | a transcript with a late event needed its lost cell | `TestBug2263ALateChangeAmongSavedRenewsOutlivesItsCell` |
| [2264](bug-2264-the-advised-from-billed-early-rows-twice.md) | biller | closed | the advised `--from` billed early rows twice |  |
| [2270](bug-2270-abandoned-pieces-refuse-a-sound-database.md) | biller | closed | abandoned pieces of lines made a sound database be refused | `TestBug2270AbandonedPiecesOfAClosedWindowAreNoContradiction` |
| [2271](bug-2271-a-restart-overwrites-provisional-rows.md) | biller | closed | a restart beside a dead cell overwrote the provisional rows | `TestBug2271ARestartBesideASilentCellKeepsTheProvisionalRows` |
| [2272](bug-2272-a-restore-without-both-tables-of-lines.md) | biller | closed | a restore that lacked both tables of lines was accepted | `TestBug2272ARestoreWithoutBothTablesOfLinesIsRefused` |
| [2273](bug-2273-an-upgraded-late-database-lists-nothing.md) | biller | closed | bugs 2038 and 2039 remained in a database that release 0.4.0 began | `TestBug2273ADatabaseThatAnEarlierReleaseBeganAfterRetentionGetsItsDoubts` |
| [2274](bug-2274-a-dropped-cells-returning-host-was-misbilled.md) | biller | closed | a host that returned to a dropped cell was billed twice, or not at all |  |
| [2275](bug-2275-a-mistyped-standby-begins-a-second-database.md) | biller | closed | a standby with a mistyped `--db` begins a second database | `TestBug2250And2275ANewDatabaseNeedsToBeMeant` |
| [2276](bug-2276-a-restore-forgot-a-resumed-cell.md) | biller | closed | a restore forgot that a cell had been resumed |  |
| [2277](bug-2277-a-graft-loses-some-counts.md) | biller | **open** | after a recovery, a window's counts can lack the tenants that closed early | `TestBug2277ARecoveryKeepsTheCountsFromBeforeClosingByTenant` |
| [2280](bug-2280-a-cell-was-resumed-past-a-loss.md) | biller | closed | a cell was resumed past a loss, or past deleted events |  |
| [2281](bug-2281-a-restore-forgets-a-resumed-cell-that-is-slow.md) | operating | closed | a restore forgot a resumed cell that was slow to answer | `TestP7CellsAreAddedAndDroppedUnderLoadByBillersThatAreKilled` |
| [2282](bug-2282-the-test-of-freezes-starved-its-own-billers.md) | biller | closed | the test of freezes starved its own billers | `TestBug1133AStandbyGoesOnInWhicheverTransactionTheLeaderFreezes` |
| [2283](bug-2283-a-frozen-biller-kept-its-snapshot.md) | biller | closed | a frozen biller kept its snapshot for ever | `TestBug2283PostgreSQLEndsEachTransactionThatABillerFreezesIn` |
| [2284](bug-2284-a-busy-writer-frees-nothing.md) | biller | closed | a writer that is never idle frees no pages | `TestBug2284AWriterThatIsNeverIdleFreesItsTranscripts` |
| [2285](bug-2285-a-cell-under-add-cell-could-not-be-lost.md) | biller | closed | `--lost-cell` hung if the cell was still under `add-cell` | `TestBug2285ACellCanBeLostWhileItIsStillToBeAdded` |
| [2286](bug-2286-a-silent-store-passed-for-a-dropped-cell.md) | biller | closed | any silent `--store` passed for a dropped cell |  |
| [2287](bug-2287-an-added-cells-drop-was-on-no-bill.md) | biller | closed | an added cell's dropped host was on no bill | `TestBug2287ACellWithADropInAClosedWindowCannotBeAdded` |
| [2288](bug-2288-a-restore-with-later-progress.md) | biller | closed | a restore with a newer `closed_tenants` was accepted | `TestBug2288ARestoreWithLaterProgressOfItsTenantsIsRefused` |
| [2289](bug-2289-a-lost-cell-takes-what-was-read.md) | biller | closed | `--lost-cell` discards what was read beyond the last checkpoint | `TestBug2289ALostCellKeepsWhatWasReadOfItDuringAStall` |
| [2290](bug-2290-a-recovery-forgot-a-resumed-cell.md) | biller | closed | a recovery forgot that a cell had been resumed |  |
| [2291](bug-2291-a-failover-left-a-position-behind.md) | biller | closed | a failover of PostgreSQL left a position behind |  |
| [2292](bug-2292-a-recovery-undid-another-databases-drop.md) | operating | closed | a recovery undid another database's drop | `TestBug2292ARecoveryKeepsTheDropThatAnotherDatabaseMade` |
| [2293](bug-2293-lost-cell-waited-for-a-cell-dropped-long-ago.md) | biller | closed | `--lost-cell` waited for a cell that was dropped long ago |  |
| [2294](bug-2294-a-new-cell-passes-for-a-lost-one.md) | biller | closed | a new cell at a lost cell's address passes for it after a restore | `TestBug2286OnlyADroppedCellsOwnNameMayBeSilent` |
| [2300](bug-2300-a-state-and-mapping-restored-together.md) | delivery | closed | a Stripe state and mapping that were restored together charged twice | `TestAStateThatIsRestoredWithItsMappingChargesNothingTwice` |
| [2301](bug-2301-a-half-sent-row-after-a-lost-state.md) | delivery | closed | a half-sent row was charged wrongly after a lost state | `TestAHalfSentRowIsChargedOnceThoughTheStateIsLost` |
| [2302](bug-2302-a-settled-credit-is-given-again.md) | delivery | closed | a credit that was refunded and settled was given again | `TestACreditKeepsItsIdWhileItIsSentInPieces` |
| [2303](bug-2303-one-unreadable-customer-stalls-stripe.md) | delivery | closed | a lasting server error for one customer stalled all of Stripe's | `TestACustomerThatCannotBeReadHoldsUpNoOther` |
| [2304](bug-2304-start-over-hides-changed-rows.md) | delivery | closed | after `--start-over`, changed and vanished rows were silent | `TestStartingOverKeepsRefusedRowsAndListsWhatHasChanged` |
| [2305](bug-2305-two-databases-share-ids.md) | delivery | closed | a second billing database's rows were dropped as repeats | `TestAnotherDatabasesEventIsNotTakenForThisOnes` |
| [2306](bug-2306-a-state-lost-with-its-witness.md) | delivery | closed | a Stripe state that is lost with its witness can charge twice | `TestAStateLostWithItsWitnessChargesNothingTwiceUnderAChangedMapping` |
| [2307](bug-2307-remapping-strands-rounded-usage.md) | delivery | closed | converting held events again left out windows that had rounded to nothing | `TestWindowsThatRoundedToNothingFollowTheMappingToo` |
| [2308](bug-2308-a-settled-difference-is-sent.md) | delivery | closed | a difference that was settled was sent too | `TestSettlingADifferenceDropsTheAmountThatItsIdWasListedWith` |
| [2309](bug-2309-two-new-deliveries-share-ids.md) | delivery | closed | two new deliveries sent the same ids to one topic | `TestASecondDatabaseNeedsAPrefixThoughTheFirstHasSentNothing` |
| [2310](bug-2310-paused-usage-is-sent-on-resuming.md) | delivery | closed | usage from a subscription's pause was sent with a date that no invoice covers | `TestUsageFromAPauseThatTheDeliveryNeverSawIsListedOrMoved` |
| [2311](bug-2311-recovery-refunds-what-was-rightly-sent.md) | delivery | closed | recovering from a lost state refunded usage that Stripe rightly had | `TestASentRowThatIsNowSettledOrBeforeFromMakesNoDifference` |
| [2312](bug-2312-a-bad-tenant-fills-a-page.md) | delivery | closed | one tenant that fills a page and draws 500 blocks the others | `TestABadTenantThatFillsTheFirstPageHoldsUpNoOther` |
| [2313](bug-2313-a-settled-row-was-charged-again.md) | delivery | closed | a settled row is charged again after a lost state |  |
| [2314](bug-2314-a-removed-line-holds-later-usage.md) | delivery | closed | a remainder of a removed line holds later usage | `TestTheRemainderOfALineThatHasLeftTheMappingHoldsUpNoLaterUsage` |
| [2315](bug-2315-usage-was-moved-across-a-free-trial.md) | delivery | closed | late usage was moved out of a free trial, or into it | `TestNoUsageIsMovedOutOfAFreeTrialOrIntoIt` |
| [2316](bug-2316-batches-outlasted-a-gateway.md) | delivery | closed | batches that outlasted a gateway's timeout never arrived | `TestBatchesThatOutlastAGatewayGetSmaller` |
| [2317](bug-2317-retry-after-was-cut-short.md) | delivery | closed | a long `Retry-After` was cut short | `TestALongRetryAfterIsObeyed` |
| [2318](bug-2318-a-subject-had-control-characters.md) | delivery | closed | a bill's `subject` had control characters | `TestASubjectHasNoCharacterThatCloudEventsForbids` |
| [2319](bug-2319-a-new-topic-got-only-later-rows.md) | delivery | closed | a Kafka topic that was made again got only later rows | `TestATopicThatIsMadeAgainIsAnotherDestination` |
| [2320](bug-2320-kafka-topics-could-lose-rows.md) | delivery | closed | a topic's settings could lose rows or the place | `TestACompactedTopicGetsNoRows` |
| [2321](bug-2321-a-webhooks-state-went-back-with-the-bills.md) | delivery | closed | a webhook misses changed rows if its state goes back with the bills | `TestAChangedRowIsListedThoughAWebhooksStateWentBackWithTheBills` |
| [2322](bug-2322-a-settled-event-was-forgotten.md) | delivery | closed | a settled event that Stripe had was forgotten | `TestAnUnansweredEventThatWasSettledBeforeTheBackupIsNotRefunded` |
| [2323](bug-2323-verify-failed-on-an-expired-cell.md) | archive | closed | `archive verify` failed for good once all of a cell's windows had expired | `TestAllOfACellsWindowsPassForExpiredOnlyIfTheyAreOldAndNotAskedFor` |
| [2324](bug-2324-restart-stops-a-sound-state.md) | delivery | closed | a restart stopped with `state_lost` if two databases billed one customer | `TestARestartGoesOnThoughAnotherDatabaseBillsTheSameCustomer` |
| [2325](bug-2325-rate-limit-shrinks-batches.md) | delivery | closed | a limit on the rate that answered 503 shrank a webhook's batches to one row | `TestOnlyASlow502Or503MakesBatchesSmaller` |
| [2326](bug-2326-verify-passes-with-no-manifest.md) | archive | closed | `archive verify` passed a day-old archive that had lost every manifest | `TestAnOldArchiveWithNoManifestPassesOnlyIfALifecycleRuleExplainsThat` |
| [2327](bug-2327-a-key-that-reads-no-invoices.md) | delivery | closed | with a key that read no invoices, the end of a short first period missed its invoice | `TestAKeyThatMayNotReadInvoicesIsNamedEarlyAndCostsNothingOnceMended` |
| [2328](bug-2328-a-correction-by-hand-is-undone.md) | delivery | closed | a difference that was corrected in the meter and settled was undone | `TestADifferenceThatWasCorrectedInTheMeterAndSettledIsNotUndone` |
| [2329](bug-2329-a-difference-crosses-a-trial.md) | delivery | closed | a difference was moved out of a free trial, or into one | `TestADifferenceThatMayBeOfAFreeTrialIsOnlyListed` |
| [2330](bug-2330-a-queued-difference-is-deducted-twice.md) | delivery | closed | a queued difference that was settled was deducted twice | `TestAQueuedDifferenceThatWasSettledIsDeductedOnce` |
| [2331](bug-2331-a-paused-trial-is-charged-after-a-lost-state.md) | delivery | closed | after a lost state, a trial that ended in a pause was charged | `TestADifferenceOfATrialThatEndedInAPauseIsOnlyListed` |
| [2332](bug-2332-a-settled-unproven-total-is-asked-for-again.md) | delivery | closed | a settled `unproven` total was asked for again | `TestASettledUnprovenTotalIsDeductedOnceByAnyLaterState` |
| [2333](bug-2333-a-slow-outage-shrinks-a-webhooks-batches.md) | delivery | closed | an outage with slow errors shrank a webhook's batches to one row | `TestBatchesAreWholeAgainAfterEachSlowOutageWhateverLimitsTheRate` |
| [2334](bug-2334-an-earlier-subscriptions-trial-was-charged.md) | delivery | closed | the free trial of an earlier subscription was charged | `TestNoUsageIsMovedOutOfTheFreeTrialOfAnEarlierSubscription` |
| [2335](bug-2335-equal-unproven-amounts-shared-an-id.md) | delivery | closed | a second `unproven` amount of the same size was never listed | `TestTwoEqualUnprovenAmountsAreBothListed` |
| [2336](bug-2336-a-stopped-copy-kept-its-old-time.md) | delivery | closed | a copy of a stopped Stripe state charged usage that had been settled since | `TestNothingIsChargedTwiceOrLostInSilenceWhateverIsSettledAroundALoss` |
| [2337](bug-2337-a-changed-amount-dropped-waiting-usage.md) | delivery | closed | a change to a meter's amount dropped its waiting usage | `TestWaitingUsageIsBilledByTheAmountThatReplacesItsOwn` |
| [2338](bug-2338-a-backlog-went-by-the-old-mapping.md) | delivery | closed | a backlog went to Stripe by the mapping from before an edit | `TestAnEditStopsABacklogThatIsBeingSent` |
| [2339](bug-2339-held-events-lacked-a-new-dimension.md) | delivery | closed | held events were sent without a meter's new dimension | `TestAWaitingEventIsSplitByANewDimension` |
| [2340](bug-2340-a-topic-became-compacted-unnoticed.md) | delivery | closed | a running delivery did not notice that its topic had become compacted | `TestATopicThatBecomesCompactedGetsNoMoreRows` |
| [2341](bug-2341-a-bad-row-after-a-restart-stalled-a-webhook.md) | delivery | closed | one bad row after a restart stalled a webhook | `TestABadRowIsSetAsideThoughItIsTheFirstAfterARestart` |
| [2342](bug-2342-a-bad-first-row-stalls-a-webhook.md) | delivery | closed | a bad first row stalls a webhook with one tenant | `TestABadRowIsSetAsideThoughTheEndpointHasNeverTakenOne` |
| [2343](bug-2343-late-usage-of-a-free-trial-is-charged.md) | delivery | closed | usage of a free trial is charged if it is reported after the trial | `TestUsageOfAFreeTrialIsFreeThoughItIsReportedAfterTheTrial` |
| [2344](bug-2344-another-products-trial-held-paid-usage.md) | delivery | closed | the trial of another product held paid usage | `TestPaidUsageIsMovedDespiteTheTrialOfAFlatPrice` |
| [2345](bug-2345-an-unchanged-mapping-stalled-delivery.md) | delivery | closed | a mapping that was rewritten unchanged stalled delivery | `TestRewritingTheSameMappingDelaysNothing` |
| [2346](bug-2346-a-rename-charged-an-unrelated-meter.md) | delivery | closed | renaming a meter charged its waiting lines to an added meter | `TestRenamingAMeterChargesNoWaitingUsageToAnAddedOne` |
| [2347](bug-2347-held-usage-is-lost-when-its-amount-changes.md) | delivery | closed | usage that is held as `no_meter` is lost when its meter's amount changes | `TestARowThatWaitsForItsMeterFollowsAChangeOfItsAmount` |
| [2348](bug-2348-an-old-waiting-event-ignores-a-new-unit.md) | delivery | closed | an event that release 0.4.0 left waiting ignores a new unit | `TestAStripeStateOfRelease4GoesOnToExactInvoices` |
| [2350](bug-2350-another-users-rerun-saved-twice.md) | operating | closed | another user's rerun of an interrupted append saved events twice | `TestAnotherUsersRerunOfAnInterruptedAppendSavesEachEventOnce` |
| [2351](bug-2351-a-disk-in-memory-passed.md) | operating | closed | a disk in memory passed for a disk | `TestADeviceInMemoryIsFoundUnderOtherDevices` |
| [2352](bug-2352-a-container-had-no-witness.md) | agent | closed | in a container, a rolled-back journal lost events in silence | `TestP1AJournalWhoseDefaultWitnessesDoNotLastIsRefused` |
| [2353](bug-2353-a-restored-journal-lacked-sandboxes.md) | agent | closed | a restored journal retired with sandboxes running | `TestP9ACopyListsItsOriginalsLaterSandboxesOnceThatHasLeft` |
| [2354](bug-2354-a-restored-journal-misdated-stops.md) | agent | closed | after a reboot, a restored journal misdated stops | `TestP9ARestoredJournalEndsSandboxesWhenItsOriginalLastRan` |
| [2355](bug-2355-an-unseen-wrong-clock-is-believed.md) | agent | closed | a wrong clock that no journal saw is believed |  |
| [2356](bug-2356-an-unrecorded-wrong-clock-is-believed.md) | agent | closed | a wrong clock that the disk could not record is believed | `TestP9AWrongClockThatTheDiskCouldNotRecordIsNotBelieved` |
| [2357](bug-2357-a-true-time-is-moved-with-no-mark.md) | agent | closed | a true time that seems to be in the future is moved with no mark | `TestP9ATimeThatWasMovedBackIsMarkedOnceAPauseIsFound` |
| [2358](bug-2358-a-retry-ships-after-the-log-expired.md) | agent | closed | a retry lands twice if its first try has left the log | `TestP1AMeterWhoseFirstTryMayHaveLeftTheLogIsMarked` |
| [2359](bug-2359-a-new-event-is-taken-for-an-equal-one.md) | agent | closed | a new event is taken for another journal's equal one | `TestP1NewUsageIsNotTakenForAnotherJournalsEqualUsage` |
| [2360](bug-2360-a-rewrite-gives-up-unreadable-events.md) | agent | closed | a rewrite gives up events that were unreadable for a minute | `TestP1ACorrectionKeepsEventsThatCannotBeRead` |
| [2361](bug-2361-a-damaged-copy-lands-its-run-again.md) | agent | closed | a damaged copy can land events again after the log has expired | `TestP1ADamagedOriginalThatReturnsAfterTheLogHasExpiredLandsTheRestOfItsRun` |
| [2362](bug-2362-some-forced-reaps-stand.md) | agent | closed | some forced reaps stand, though their sandboxes ran on |  |
| [2363](bug-2363-a-forced-exit-charges-a-moved-sandbox.md) | agent | closed | a forced exit charged a sandbox that had moved and ended | `TestP9AForcedExitProvesNothingOfASandboxThatHasMoved` |
| [2364](bug-2364-a-replayed-queue-is-moved.md) | agent | closed | a long queue that is replayed while cut off is moved | `TestALongQueueThatIsRetriedAfterAStartKeepsItsTimes` |
| [2365](bug-2365-a-stuck-reading-is-not-dropped.md) | agent | closed | a disposable host whose reading of the log is stuck is not dropped | `TestP11ADisposableHostThatCannotReadTheLogIsDropped` |
| [2366](bug-2366-a-full-disk-deleted-what-a-recovered-cell-lacked.md) | agent | closed | a full disk deleted events that a recovered cell lacked | `TestP1AFullDiskKeepsWhatARecoveredCellLacks` |
| [2367](bug-2367-a-hung-sync-was-never-dropped.md) | agent | closed | a disposable host with a hung sync was never dropped | `TestP11OnlyADisposableHostFallsSilentWhileItsSyncHangs` |
| [2368](bug-2368-an-agent-swept-its-own-witnesses.md) | operating | closed | an agent deleted its own witnesses, and then refused to start | `TestOnlyLongUnusedWitnessesOfJournalsAreSwept` |
| [2369](bug-2369-an-adopter-needed-no-witness.md) | agent | closed | an adopter opened a journal that had lost its witnesses | `TestP1AnAdopterIsRefusedIfTheAgentsDefaultWitnessesAreGone` |
| [2370](bug-2370-a-full-disk-and-a-restart-refused-the-queue.md) | agent | closed | after a full disk and a restart, the events that had waited were refused | `TestP1EventsThatWaitedForRoomAreTakenAfterARestart` |
| [2371](bug-2371-a-full-copy-on-write-disk.md) | agent | closed | a journal on a full copy-on-write disk did not open | `TestP8AHostSaysThatItsDiskHasNoRoomForItsMark` |
| [2372](bug-2372-a-clone-reaps-a-shared-sandbox.md) | agent | closed | a clone reaps a sandbox that it shares with its running original | `TestP9ACloneLeavesASandboxThatItsOriginalWoke` |
| [2373](bug-2373-a-quiet-originals-copy-misdates-stops.md) | agent | closed | the copy of a quiet original misdates stops with no mark | `TestP9TheCopyOfAQuietOriginalMarksStopsThatItCannotDate` |
| [2380](bug-2380-going-back-after-a-full-disk.md) | agent | closed | an agent that went back to 0.4.0 after a full disk billed retries twice | `TestP1EventsThatWaitedForRoomAreTakenAfterARestart` |
| [2381](bug-2381-the-rescuer-advised-a-flag-that-it-lacks.md) | operating | closed | the rescuer advised a flag that it lacks | `TestAJournalThatHasLostItsWitnessesIsRefusedWithACommandThatAdoptsIt` |
| [2382](bug-2382-a-clone-inherits-from-a-dropped-original.md) | agent | closed | a clone inherits from an original that became disposable | `TestBug2382ACloneInheritsNothingFromAnOriginalThatBecameDisposable` |
| [2383](bug-2383-a-disposable-clone-stalls.md) | agent | **open** | a disposable host's clone can need an operator | `TestADisposableCloneStallsIfTheLogCannotShowWhatLanded` |
| [2384](bug-2384-an-assumed-wake-took-a-sandbox-back.md) | agent | closed | an assumed wake took back a sandbox that had moved |  |
| [2400](bug-2400-the-rescuer-sealed-another-cells-journal.md) | operating | closed | the rescuer sealed a namesake's journal that had never enrolled | `TestBug2400AJournalThatNeverEnrolledMustBeTheOneThatTheCellHeardFrom` |
| [2401](bug-2401-a-lone-variable-reached-two-services.md) | operating | closed | a lone `PLIMSOLL_RETAIN` reached both the store and the archiver | `TestASettingNeverTakesAnotherCommandsMeaning` |
| [2402](bug-2402-a-nameless-host-could-read-all-events.md) | access | closed | a host's certificate with no name could read every host's events | `TestBug2402AHostWithNoNameHasNoRole` |
| [2403](bug-2403-the-rescuer-retired-an-unsealed-disk.md) | agent | closed | the rescuer retired a read-only disk on a word that nobody gave | `TestP6RescueLandsADiskThatCanOnlyBeRead` |
| [2404](bug-2404-a-damaged-list-stopped-a-joined-host.md) | access | closed | a damaged revocation list stopped a joined host from starting | `TestBug2404AJoinedHostStartsWithADamagedRevocationList` |
| [2405](bug-2405-another-user-posed-as-a-replica.md) | access | closed | another user could pose as a stopped replica on loopback | `TestBug2405PlainTCPIsRefusedByDefault` |
| [2406](bug-2406-a-list-of-another-issuer-passed.md) | biller | closed | the biller took a PostgreSQL certificate whose issuer had no revocation list | `TestBug2406AListOfAnotherIssuerVouchesForNothing` |
| [2407](bug-2407-the-charts-signer-forgot-revocations.md) | access | closed | the chart's signer forgot revocations | `TestBug2407ASignerWithNowhereToKeepItsRevocationsDoesNotStart` |
| [2408](bug-2408-a-recovery-skipped-its-bills.md) | operating | closed | a recovery could be confirmed with step 5 left out | `TestBug2408ARecoveryOfABilledCellIsNotConfirmedWithoutItsBillsByMistake` |
| [2409](bug-2409-an-old-loss-excused-billed-events.md) | agent | closed | after a recovery, adopting a disk again landed nothing and stalled nothing | `TestBug2409ALossFromBeforeARecoveryExcusesNoEventThatWasBilledAfterIt` |
| [2410](bug-2410-hosts-shipped-to-an-ended-life.md) | agent | closed | hosts shipped to replicas that a recovery had replaced | `TestBug2410AHostShipsNothingToALifeThatAConfirmedRecoveryHasEnded` |
| [2411](bug-2411-cell-add-never-gave-up.md) | operating | closed | `cell add` never gave up on a replica that died while it copied | `TestBug2411CellAddEndsIfTheNewReplicaDiesWhileItCopies` |
| [2412](bug-2412-a-dropping-database-billed-twice.md) | operating | closed | a recovery with the database that had dropped the cell billed events twice | `TestBug2412TheDatabaseThatDroppedACellSaysNothingOfItsLaterEvents` |
| [2413](bug-2413-a-renewing-host-was-called-turned-away.md) | access | closed | `status` said that a host which had renewed was turned away | `TestOpenStreamsEndWhenTheirCAIsDroppedOrTheirCertificateExpires` |
| [2414](bug-2414-a-replica-speaks-for-another-port.md) | store | closed | a replica can speak for another port of its machine | `TestBug2414AReplicaCannotSpeakForAnotherPortOfItsMachine` |
| [2415](bug-2415-the-packaged-store-file-was-refused.md) | operating | closed | the packaged file of a replica was refused with max-bytes | `TestBug2415EachPackagedFileTakesItsServicesFlagWithTwoMeanings` |
| [2416](bug-2416-an-adoption-hung-in-a-mass-return.md) | store | **open** | `host adopt` hung during a mass return | `TestBug2416BatchesThatWaitNeverKeepOutAnAdoption` |
| [2417](bug-2417-any-alert-was-a-refused-certificate.md) | access | closed | any TLS alert marked a joined host's certificate as refused | `TestBug2417AnAlertThatIsNotAboutTheCertificateIsNoRefusalOfIt` |
| [2418](bug-2418-ready-with-a-bad-tls-directory.md) | operating | closed | a service with only `--health-listen` was ready with a bad TLS directory | `TestBug2418AServiceWithNoMetricsIsNotReadyWhileItsTLSDirectoryDoesNotLoad` |
| [2419](bug-2419-a-range-hid-a-reseal.md) | operating | closed | `read --from` gave a resealed window without being asked | `TestAResealedWindowIsReadOnlyOnRequest` |
| [2420](bug-2420-late-meters-passed-for-a-jam.md) | agent | closed | a connected host's late meters passed for a jam | `TestBug2420LateEventsOfAConnectedHostAreNoJam` |
| [2421](bug-2421-ending-a-jam-moves-promised-times.md) | agent | closed | ending a jam moved granted and held events | `TestBug2421AJamMovesNoEventThatWasPromisedItsTime` |
| [2425](bug-2425-a-host-refuses-appends-while-it-leaves-a-jam.md) | agent | closed | a host refused appends while it left a jam | `TestBug2425AHostSavesAndKeepsItsPromisesWhileItLeavesAJam` |
| [2426](bug-2426-a-gate-trusted-an-older-replaying-peer.md) | store | closed | a restart gate trusted a replaying peer of release 0.3 | `TestAReplicaThatStatesNoLevelIsNotAdmittedEvenAtTheFirst` |
| [2427](bug-2427-retired-before-the-archive-had-it.md) | archive | closed | `host retire` let a disk be wiped before the archive had its events | `TestBug2427RetiringAHostWaitsUntilTheArchiveHasItsEvents` |
| [2428](bug-2428-a-new-client-took-a-strays-cell.md) | operating | closed | a new journal or database took a stray replica's cell | `TestBug2428AStrayIsNotTakenForTheCellWhileThatIsDown` |
| [2429](bug-2429-flapping-hosts-spared-a-dead-one.md) | store | closed | four flapping hosts kept a dead one from being dropped | `TestBug2429FlappingHostsDoNotSpareADeadOneForGood` |
| [2430](bug-2430-a-tiny-reserve-for-good.md) | store | closed | a replica that started on a nearly full disk kept a tiny reserve | `TestBug2430TheReserveGrowsOnceTheDiskHasRoom` |
| [2431](bug-2431-retire-believed-a-cell-in-recovery.md) | agent | closed | `host retire` believed a cell that was being recovered | `TestBug2431RetireCallsNoDiskSafeToWipeDuringARecovery` |
| [2432](bug-2432-an-adoption-leaves-out-billed-events.md) | agent | closed | an adoption leaves out events that were billed before a recovery | `TestP7ARecoveryWithTheBillsLandsWhatWasNotBilled` |
| [2440](bug-2440-a-trailing-host-never-left-its-jam.md) | agent | closed | a host with a slow clock or a long grace never left its jam | `TestBug2440AHostWithALongGraceLeavesItsJam` |
| [2441](bug-2441-a-client-took-its-own-cell-for-a-stray.md) | readers | closed | a client took its own cell for a stray | `TestBug2441TallyKnowsItsCellAmongAddressesThatAreDown` |
| [2450](bug-2450-a-client-with-a-deadline-stayed-on-a-frozen-server.md) | readers | closed | a client with a deadline stayed on a frozen server | `TestCallsThatTheirCallerEndsReachEveryServerInTurn` |
| [2451](bug-2451-a-range-with-no-start-was-read-in-part.md) | operating | closed | `read --to` exported a part of its range, and exited 0 | `TestARangeWithNoStartIsRefusedOnceRetentionHasCutIt` |
| [2452](bug-2452-a-range-named-no-losses.md) | operating | closed | an exported range named no losses or drops | `TestARangeNamesItsLossesAndDrops` |
| [2453](bug-2453-python-took-a-refusal-for-an-outage.md) | trackers | closed | Python reported an append of 70 MB as `unavailable` | `test_bug_2453_a_refusal_that_cuts_the_body_short_is_reported` |
| [2454](bug-2454-a-cancelled-poll-left-a-healthy-server.md) | readers | closed | a cancelled long poll left a healthy server for a frozen one | `TestAPollThatItsCallerEndsLeavesOnlyAFrozenBiller` |
| [2500](bug-2500-a-slow-no-charges-a-daemons-absence.md) | trackers | closed | in Go, a slow no charges a dead sandbox for its daemon's absence |  |
| [2501](bug-2501-a-client-closes-before-it-renews-its-history.md) | trackers | closed | a client can close before it renews its history |  |
| [2560](bug-2560-verify-passed-without-windows-json.md) | archive | closed | `archive verify` passed without `windows.json` | `TestBug2560AMissingRangeOfWindowsIsNamedAndWrittenAgain` |
| [2580](bug-2580-a-new-lock-had-no-witness.md) | agent | closed | an agent that died just after replacing its lock file never started again | `TestP1WhatIsDeletedUnderARunningAgentIsSavedAgain` |
| [2581](bug-2581-a-restart-kept-a-host-in-its-jam.md) | agent | closed | a host that restarted while leaving a jam stayed in it | `TestBug2581AHostThatDiesWhileLeavingItsJamLeavesItLater` |
| [3000](bug-3000-a-restart-within-a-second-ran-free.md) | trackers | closed | a restart within one whole second ran free |  |
| [3001](bug-3001-a-new-price-loses-the-last-window.md) | delivery | closed | after a price change, a period's last window was on no invoice | `TestTheLastUsageOfAPeriodWithANewPriceIsListedOrMoved` |
| [3002](bug-3002-a-trials-last-window-was-charged.md) | delivery | closed | the window in which a trial ends was charged | `TestAWindowInWhichATrialEndsIsFreeAndListedOnce` |
| [3003](bug-3003-a-price-on-an-existing-item.md) | delivery | closed | usage from before a price was put on an existing item was on no invoice | `TestUsageFromBeforeItsPriceWasPutOnAnItemIsListedOrMoved` |
| [3004](bug-3004-an-unpaid-subscription-took-usage.md) | delivery | closed | usage went to a subscription whose first payment never came | `TestUsageWaitsForASubscriptionsFirstPayment` |
| [3005](bug-3005-a-renew-after-a-reboot-charged-the-outage.md) | agent | closed | a renew after a plain reboot charged the outage | `TestBug3005NoEventAfterARebootChargesTheOutage` |
| [3010](bug-3010-test-clocks-looked-unsubscribed.md) | delivery | closed | customers on a test clock were listed as `no_subscription` | `TestCustomersOnATestClockGetTheirUsage` |
| [3011](bug-3011-prefer-standby-read-the-primary.md) | biller | closed | `prefer-standby` read the primary | `TestAFollowerThatPrefersAStandbyTakesAPrimaryOnlyIfNoStandbyAnswers` |
| [3012](bug-3012-a-biller-by-tenant-was-not-ready.md) | biller | closed | a biller that closed by tenant was not ready | `TestBug3012ABillerThatClosesByTenantIsReadyWhileTheFrontierRises` |
| [3013](bug-3013-fence-after-did-nothing.md) | operating | closed | `--fence-after` without `--ack landed` did nothing | `TestFenceAfterNeedsAckLanded` |
| [3014](bug-3014-live-usage-forgot-losses.md) | operating | closed | live usage forgot losses | `TestBug2289And3014ADestroyedCellsUnsealedUsageIsBilledAndItsLossShown` |
| [3015](bug-3015-usage-may-be-missing-stayed.md) | operating | closed | "usage may be missing" outlasted the loss | `TestBug3015BillsSaysThatALostHostHasSinceBeenBilled` |
| [3016](bug-3016-old-events-are-charged-today.md) | biller | closed | the manual said that history cannot be loaded, and part of it was charged |  |
| [3017](bug-3017-a-topics-error-was-ignored.md) | delivery | closed | an error in a Kafka topic's settings was ignored | `TestATopicWhoseSettingsDrawAnErrorGetsNoRows` |
| [3018](bug-3018-six-untruths-on-the-pages.md) | operating | closed | six untruths on the status and fleet pages |  |
| [3020](bug-3020-reimaged-hosts-held-the-watermark.md) | agent | closed | reimaged hosts held the watermark | `TestBug3020ANewJournalHoldsNoWatermarkWhileItReadsItsIDs` |
| [3021](bug-3021-power-returns-without-a-replica.md) | store | closed | power returns without one replica, and the cell needs a person | `TestBug3021ACellGoesOnWithoutAMissingClockUnlessOneHasDiffered` |
| [3022](bug-3022-a-silent-primary-stalled-a-close.md) | biller | closed | a silent primary stalled a close for a minute | `TestBug3022ASilentPrimaryIsLeftOnceAnotherIsPromoted` |
| [3023](bug-3023-many-held-tenants-stop-by-tenant.md) | store | closed | many held tenants stop `--by-tenant` for all | `TestBug3023AReaderIsToldWhoIsFinalThoughTheHeldTenantsFillSeveralFrames` |
| [3024](bug-3024-wide-rows-took-gigabytes.md) | biller | closed | `deliver` took gigabytes for wide rows | `TestAPageOfLinesWithManyMetersEndsEarly` |
| [3025](bug-3025-a-commit-took-22-round-trips.md) | biller | closed | a commit took 22 round trips | `TestBug3025ACommitTakesFewRoundTrips` |
| [3026](bug-3026-a-close-waited-for-a-whole-checkpoint.md) | biller | closed | a close waited for a whole checkpoint | `TestBug3026TheTranscriptGoesOutDuringACheckpoint` |
| [3027](bug-3027-a-month-could-not-be-read.md) | biller | closed | one tenant's month took 28 s, and got 503 | `TestSumsEqualWhatWasWritten` |
| [3028](bug-3028-the-race-detector-held-up-a-reader.md) | readers | closed | a reader's test ran out of time under the race detector | `TestP3AFaultyReplicaCostsAReaderFarBehindOnlyTime` |
| [3120](bug-3120-a-client-names-a-sandbox-that-its-history-ends.md) | trackers | closed | a client named a sandbox that its own history ended |  |
| [3140](bug-3140-a-torn-commit-passed-for-damage.md) | agent | closed | a torn commit of several records passed for damage | `TestP1P2P5ThroughCrashesCutsAndClockSteps` |
| [3180](bug-3180-lost-cell-gave-up-a-live-cell.md) | biller | closed | `--lost-cell` gave up a live cell whose `--store` was left out | `TestBug2285ACellCanBeLostWhileItIsStillToBeAdded` |
| [3220](bug-3220-a-trials-remainder-was-charged.md) | delivery | closed | the remainder of a free trial was charged | `TestNoRemainderOfAFreeTrialIsCharged` |
| [3221](bug-3221-free-usage-was-listed-as-late.md) | delivery | closed | usage of a free trial was listed as `too_late` | `TestNoUsageIsMovedOutOfAFreeTrialOrIntoIt` |
| [3222](bug-3222-a-lost-states-event-of-remainders.md) | delivery | closed | a lost state's event of remainders was never compared | `TestInvoicesEqualTheBillsWhateverFails` |
| [3240](bug-3240-a-test-counted-a-heard-note-as-a-renew.md) | trackers | closed | a test counted a heard note as a renew | `TestBug645AStopThatTheEarlierDaemonSavedDuringATakeoverCountsAfterAWrongClock` |
| [3260](bug-3260-a-test-hung-on-one-seed.md) | checks | closed | a test of the simulation hung on one seed | `TestP7ACopysRetryOfALostEventIsListedAndBillsNoTimeTwice` |
| [3300](bug-3300-a-down-cut-time-that-ran.md) | agent | closed | a down cut time that had run, in silence | `TestBug3640TimeAroundARebootIsChargedOrMarked` |
| [3301](bug-3301-a-late-event-between-two-outages.md) | agent | closed | a late event from between two outages charged the first | `TestBug3301AnEventOfABootBetweenTwoOutagesChargesNeither` |
| [3302](bug-3302-an-overfull-table-forgot-at-its-start.md) | agent | closed | an overfull table forgot running sandboxes at its start | `TestBug3302AnOverfullTableForgetsNoSandboxWhoseLeaseRanOutInARestart` |
| [3303](bug-3303-the-table-had-no-bound.md) | agent | closed | some events took unbounded room in the table | `TestBug3303RenewsOfUnknownSandboxesDoNotFillTheTableForGood` |
| [3304](bug-3304-the-python-example-was-marked.md) | trackers | closed | the Python example's changes were marked after an agent's restart | `TestExampleDaemons` |
| [3305](bug-3305-a-suspension-was-charged-in-silence.md) | agent | **open** | with no tracker, a suspension was charged | `TestBug3305ASuspensionThatNoJournalSawIsFree` |
| [3320](bug-3320-a-replacement-lost-the-id-prefix.md) | biller | closed | a replacement database lost the id prefix | `TestBug3320AReplacementKeepsThePrefixBesideACellOfLevel2` |
| [3321](bug-3321-a-recovered-cell-took-a-mistyped-database.md) | biller | closed | a recovered cell took a mistyped database | `TestBug3321ACellThatKnowsOnlyARecoverysBillsRefusesANewDatabase` |
| [3322](bug-3322-any-reader-can-speak-for-a-database.md) | store | closed | any reader can speak for a billing database | `TestBug3322OnlyABillerOrAnOperatorSpeaksForADatabase` |
| [3340](bug-3340-a-lost-edit-charged-twice-in-silence.md) | delivery | closed | an edit that was lost with the state charged twice in silence | `TestAStateThatWentBackWithAnEditOfItsMappingStops` |
| [3341](bug-3341-an-earlier-trial-was-charged.md) | delivery | closed | usage of an earlier free trial was charged | `TestUsageThatAnEarlierTrialMayCoverWaitsForAPerson` |
| [3342](bug-3342-an-invoices-difference-was-listed-thrice.md) | delivery | closed | one invoice's difference was listed up to three times | `TestOnlyARealDifferenceIsListedAfterThePeriodsBeginAnewAndOnlyOnce` |
| [3343](bug-3343-an-edit-with-the-same-size-and-time-was-missed.md) | delivery | closed | an edit that kept the mapping's size and time was missed | `TestAnEditThatKeepsTheFilesSizeAndTimeIsFollowed` |
| [3400](bug-3400-one-name-stopped-a-hosts-billing.md) | trackers | closed | after an agent's restart, one name stopped a host's billing |  |
| [3401](bug-3401-queued-renews-were-marked.md) | trackers | closed | renews that waited for the agent were marked as guessed | `TestBug3401AnAnswerKeepsItsUptime` |
| [3402](bug-3402-an-example-never-started-again.md) | trackers | closed | an example daemon never started again after a refused resize |  |
| [3403](bug-3403-reordered-meters-doubled-in-an-upgrade.md) | operating | closed | equal meters of 0.5.0 doubled if a history reordered them | `TestP1AnUpgradeLosesAndDoublesNoMeterOfAHistory` |
| [3404](bug-3404-a-restored-journal-doubled-old-meters.md) | operating | closed | a restored journal doubled the meters of 0.5.0 | `TestBug3404ARestoredJournalThatIsCutOffDoublesNoMeterOfTheLastRelease` |
| [3405](bug-3405-a-crowded-agent-was-slow.md) | agent | closed | an agent with 99,000 sandboxes took five times the CPU | `TestBug3405ALargeHeapHasRoomForGarbage` |
| [3500](bug-3500-a-live-trail-had-holes.md) | biller | closed | the trail lacked recent events of a slow host | `TestBug3500ALateStopAfterALargeLiveBatchReadsNoCell` |
| [3520](bug-3520-a-standby-went-by-its-own-last-save.md) | biller | closed | a standby went by its own last save | `TestBug3520AStandbyKeepsTheRenewsThatALateChangeNeedsOfTheLeadersSavedBook` |
| [3540](bug-3540-a-busy-biller-took-a-cell-for-silent.md) | biller | closed | a biller that was behind took a cell for silent | `TestBug3540ACellIsNotSilentWhileItsPagesWaitForTheBiller` |
| [3560](bug-3560-a-future-time-takes-an-earlier-clocks-error.md) | checks | closed | the checker misjudged when a stopped journal last saw its clock | `TestCutoff` |
| [3561](bug-3561-a-guest-shook-hands-for-ever.md) | checks | closed | a copy whose epoch had left shook hands for ever | `TestCutoff` |
| [3580](bug-3580-a-stall-overloaded-a-large-cell.md) | store | closed | a stall overloaded a large cell, which then never ended it | `TestAStallAddsLittleToTheLeadersWork` |
| [3581](bug-3581-a-follower-on-a-slow-link-got-the-log-three-times.md) | store | closed | a follower on a slow link was sent the log three times | `TestAFollowerOnASlowLinkIsSentTheLogAboutOnce` |
| [3600](bug-3600-a-wiped-biller-failed-the-simulation.md) | checks | closed | a wiped biller failed the simulation | `TestP9EachRowAtTheCutoffHasWhatWasDue` |
| [3620](bug-3620-a-simulated-machine-missed-its-start.md) | checks | closed | a simulated machine missed a start that was fixed in advance | `TestAStandbyOnItsOwnMachineGoesOn` |
| [3621](bug-3621-a-test-hoped-that-hosts-return-together.md) | store | closed | a test hoped that its hosts would return together | `TestP1BacklogThatIsCopiedToFollowersIsWholeOnEach` |
| [3640](bug-3640-time-with-a-killed-agent-was-free.md) | agent | closed | time with a killed agent was free, in silence | `TestBug3640TimeAroundARebootIsChargedOrMarked` |
| [3641](bug-3641-a-restored-sandbox-lost-time-in-silence.md) | agent | closed | a sandbox that was restored with no wake lost time in silence | `TestBug3641ASandboxThatIsRestoredWithNoWakeIsMarked` |
| [3642](bug-3642-an-unconfirmed-meter-was-lost-in-an-upgrade.md) | operating | closed | an unconfirmed meter was lost in an upgrade | `TestBug3642AnUnconfirmedMeterOfTheLastReleaseIsNotTakenForAnEqualOne` |
| [3643](bug-3643-an-empty-set-passed-for-a-resize.md) | biller | closed | an empty set passed for a resize | `TestP9WorkedExamples` |
| [3644](bug-3644-a-restored-state-charged-twice-under-another-mapping.md) | delivery | closed | a restored state charged twice under another mapping | `TestBug3644AStateThatWentBackWithoutTheBillsChargesNothingTwice` |
| [3645](bug-3645-a-lost-edit-that-the-probe-misses.md) | delivery | closed | a lost edit that the probe misses charges twice | `TestBug3645ALostEditOfBothMeterAndCustomerChargesNothingTwice` |
| [3646](bug-3646-a-further-size-of-0-passes-for-a-resize.md) | biller | closed | a further size of 0 passed for a resize | `TestP9WorkedExamples` |
| [3647](bug-3647-a-new-journal-loses-an-unconfirmed-meter.md) | operating | closed | a new journal loses an unconfirmed meter of 0.5.0 | `TestBug3647ANewJournalMarksAMeterThatItCannotTellFromAnEqualOne` |
| [3660](bug-3660-transcripts-fill-the-database.md) | biller | closed | transcripts fill the billing database | `TestBug3660TheBookIsSavedBetweenClosesOnceTheTranscriptOutgrowsIt` |
| [3680](bug-3680-a-marker-with-many-passed-hosts-was-too-large.md) | delivery | closed | a marker with many passed hosts was too large | `TestAMarkerWithManyPassedHostsFitsAndCountsThemAll` |
| [3700](bug-3700-a-healthy-host-is-passed.md) | store | closed | the cutoff passes a healthy host that meets a dead replica | `TestCutoffSparesHealthyHosts` |
| [3701](bug-3701-a-false-warning-at-a-change-of-close-at.md) | biller | closed | a change of `--close-at` was logged as a fault | `TestTheCutoffEndsAStallAndAnotherDatabaseGivesTheSameRows` |
| [3702](bug-3702-a-crawl-began-with-a-replica-down.md) | checks | closed | a crawl began while a replica was down | `TestCutoffSparesHealthyHosts` |
| [3720](bug-3720-a-lack-of-descriptors-closed-every-connection.md) | access | closed | a lack of descriptors closed every connection | `TestBug3720OnlyAChangedDirectoryNeedsADescriptor` |
| [3740](bug-3740-a-join-with-bills-decoded-every-sheet.md) | biller | closed | a join with view `bills` decoded every sheet | `TestBug3740AJoinOrALimitDecodesOnlyItsOwnSheets` |
| [3741](bug-3741-a-thawed-biller-leaves-staged-pages.md) | biller | closed | a biller that was frozen can leave staged pages for good | `TestBug3741NoPagesAreStagedAfterTheirWindowsCommit` |
| [3760](bug-3760-a-renewed-biller-kept-its-old-role.md) | store | closed | a renewed biller kept its old role | `TestBug3760ARunningBillerUsesItsNewRoleOnceItIsRefused` |
| [3761](bug-3761-a-containers-new-boot-cuts-dated-time.md) | agent | closed | a container's new boot cuts dated time | `TestBug3761AContainersNewBootCutsNoDatedTime` |
| [3800](bug-3800-a-refused-numbered-batch-starved-its-host.md) | shipper | closed | a refused numbered batch starved its host | `TestP1ToP8` |
| [3820](bug-3820-a-retry-did-not-wait-for-a-journal-that-came-back.md) | store | closed | a retry did not wait for a forgotten journal that came back later | `TestCutoff` |
| [3821](bug-3821-a-lookback-filled-a-small-store.md) | store | closed | a lookback filled a small store | `TestAReturnLargerThanTheStoreDrains` |
| [3840](bug-3840-a-standby-took-over-from-a-busy-leader.md) | biller | closed | a standby took over from a leader that was writing | `TestBug3840ALeaderThatWritesIsNotSilentThoughItsRenewalsAreHeldUp` |
| [3841](bug-3841-a-late-event-made-a-close-wait.md) | biller | closed | one late event made a close wait for the whole state | `TestBug3841ALoadAfterATakeoverReadsNoCell` |
| [3860](bug-3860-a-full-store-passed-every-host.md) | store | closed | a full store passes every host, window after window | `TestBug3860AFullStoreThatNoCloseCanFreePassesNoHealthyHost` |
| [3861](bug-3861-an-adoption-filled-a-small-store.md) | store | closed | an adoption during a return fills a small store for good | `TestBug3861AHostThatLeavesWaitsIfTheKnownBacklogsCouldNotFollowIt` |
| [3880](bug-3880-a-lost-passed-host-was-said-to-be-billed.md) | biller | closed | `bills` said that a lost host's usage had been billed | `TestBug3880APassedHostThatWasLostIsNotSaidToHaveBeenBilled` |
| [3900](bug-3900-sqlites-checks-read-whole-tables.md) | biller | closed | SQLite's checks read whole tables |  |
| [3960](bug-3960-a-large-biller-is-slow-to-catch-up.md) | biller | closed | a large biller was slow to catch up | `TestBug3960CostlyCollectionsAreMadeRarer` |
| [3961](bug-3961-a-starved-full-store-can-pass-max-bytes.md) | store | **open** | a starved, full store can pass `--max-bytes` | `TestP1RetentionDropsSegmentsAndTheCellGoesOn` |
| [3962](bug-3962-a-simulated-clock-stood-while-lanes-waited.md) | delivery | closed | a simulated clock stood while Stripe's lanes waited | `TestAStripeStateOfRelease4GoesOnToExactInvoices` |
| [3980](bug-3980-a-changed-label-charged-an-ended-pod.md) | collect | closed | a changed label charged a pod after its end |  |
| [3981](bug-3981-a-paused-collector-charged-for-its-pause.md) | collect | closed | a paused collector charged a cgroup for the pause |  |
| [3982](bug-3982-a-lost-book-billed-twice.md) | collect | closed | a collector that lost its state billed twice |  |
| [4000](bug-4000-a-stream-never-gave-up.md) | store | closed | a stream never gave up on an entry that no replica could read | `TestBug4000AStreamGivesUpOnReplicasThatOpenItAndCannotGoOn` |
| [4001](bug-4001-the-archiver-stalls-in-silence-at-damage.md) | archive | closed | the archiver stalls in silence at damage | `TestBug4001TheFirstFailureToReadAWindowIsReported` |
| [4020](bug-4020-a-void-missed-an-adjustment-of-its-first-window.md) | biller | closed | A void missed an adjustment of its first window | `TestNoRowIsExplainedByACheckpointFromBeforeItsAdjustment` |
| [4021](bug-4021-a-void-missed-a-late-meter-that-a-recovery-lost.md) | biller | closed | A void missed a late meter that a recovery had lost |  |
| [4022](bug-4022-two-steps-of-the-backup-page-misled.md) | biller | closed | Two steps of the page on backups misled | `TestBug2272ARestoreWithoutBothTablesOfLinesIsRefused` |
| [4023](bug-4023-a-test-of-the-fleet-page-needed-a-quick-browser.md) | checks | closed | A test of the fleet page needed a quick browser | `TestTheFleetPagePlotsATenantsWindowsAndShowsItsNamesAsText` |
| [4024](bug-4024-a-repeated-amendment-can-reach-a-receiver-twice.md) | biller | closed | a repeated amendment can reach a receiver twice |  |
| [4040](bug-4040-the-programs-pages-met-a-peak-of-the-heap.md) | agent | closed | the program's pages met a peak of the heap | `TestTheAgentStaysIn64MiBAtEveryLimit` |
| [4041](bug-4041-a-frozen-delivery-stopped-the-bills.md) | delivery | closed | a frozen delivery to Stripe stopped the bills | `TestBug4041TheLeadingBillerWritesADeliverysMark` |
| [4042](bug-4042-a-restart-during-a-reading-holds-the-watermark.md) | agent | closed | a restart during the reading of ids holds the watermark | `TestBug4042ANewJournalThatRestartsInItsReadingTakesNoEventBeforeItsWelcome` |
| [4060](bug-4060-a-retry-was-billed-twice-and-not-listed.md) | agent | closed | a retry of a lost billed event was not listed | `TestP1ToP8` |
| [4061](bug-4061-a-retry-landed-before-the-bills.md) | store | closed | a retry landed before the bills could show its first try | `TestBug4061ARetryWaitsForTheBillsThoughNothingShowsAForgottenJournal` |
| [4062](bug-4062-a-new-archive-lacked-its-first-definitions.md) | archive | closed | a new archive lacked the definitions of its oldest windows | `TestBug4062TheLogOfUnarchivedWindowsHasItsDefinitions` |
| [4063](bug-4063-glossaries-outgrew-their-limit.md) | store | closed | glossaries outgrew their limit on memory | `TestBug4063GlossariesStayWithinTheirMemoryAsTheyGrow` |
| [4080](bug-4080-backups-stop-at-the-upgrade.md) | biller | closed | a backup's role could not dump an upgraded database | `TestBug2251ARoleThatReadsTheBillsGoesOnAfterAnUpgrade` |
| [4100](bug-4100-a-relabelled-pod-was-billed-twice.md) | collect | closed | a relabelled pod was billed twice after a lost or restored state |  |
| [4101](bug-4101-a-restored-state-counted-cpu-again.md) | collect | closed | a restored state counted CPU time again |  |
| [4102](bug-4102-a-recent-backup-of-a-collector-relies-on-ids.md) | collect | closed | a recent backup of a collector's state relies on ids |  |
| [4110](bug-4110-a-test-asked-for-a-window-that-it-had-passed.md) | store | closed | a test asked for a window that its reader had passed | `TestHistoryGivesWayOnlyOnceItsReaderHasPassedIt` |
| [4200](bug-4200-the-last-second-of-a-full-disk-never-aged.md) | store | closed | the last second of a full disk's log never aged | `TestAStoreThatOneOldSegmentHasFilledFreesIt` |
| [4201](bug-4201-a-closing-host-waited-for-its-connections-in-the-wrong-order.md) | agent | closed | a closing host waited for its connections in the wrong order | `TestP2RelayedEventsLandOnceWhenTheRelayFails` |
| [4202](bug-4202-the-replicas-of-a-test-shared-one-slot-for-handshakes.md) | store | closed | the replicas of a test shared one slot for handshakes | `TestP2RelayedEventsLandOnceWhenTheRelayFails` |
| [4220](bug-4220-the-simulator-missed-its-last-term.md) | simulator | closed | the simulator reported no election after a failover | `TestP1ToP8HoldThroughABacklogAndFailovers` |
| [4221](bug-4221-two-simulated-machines-each-destroyed-a-follower.md) | simulator | closed | two of the simulator's machines each destroyed a follower | `TestSeveralMachinesRunSparesAStandbyAndChurn` |
| [4222](bug-4222-a-test-forbade-the-mark-of-a-long-absence.md) | trackers | closed | a test forbade the mark that a long absence earns |  |
| [4223](bug-4223-a-healed-network-delivered-the-damaged-event.md) | agent | closed | a healed network delivered the event that a test had damaged | `TestP11AnUnconfirmedEventThatCannotBeReadIsOwedByNobodyAndItsIDIsForgotten` |
| [4240](bug-4240-a-state-restored-with-its-journal.md) | collect | closed | a collector's state that was restored with its journal counted again |  |
| [4241](bug-4241-a-renew-a-day-before-its-sandbox.md) | trackers | closed | a tracker renewed a sandbox a day before it began | `TestBug4241ATakeWhoseIDIsForgottenEarlyIsRestatedAtItsOwnTime` |
| [4260](bug-4260-a-note-of-a-drop-deleted-staged-pages.md) | biller | closed | noting a dropped host deleted a window's staged pages | `TestBug4260PagesAreKeptWhileTheHeadIsLocked` |
| [4280](bug-4280-a-failover-waited-for-tcps-doubling-timeouts.md) | store | closed | a large cell's failover waited for TCP's doubling timeouts | `TestBug4280AMessageThatIsLostAgainAndAgainIsResentAtASteadyPace` |
| [4281](bug-4281-a-host-passed-over-a-leader-that-was-well.md) | agent | closed | a host of a large cell passed over a leader that was well | `TestBug4281AHostOfALargeCellGoesBackToASilentLeaderThatIsStillNamed` |
| [4282](bug-4282-an-overloaded-leader-gave-up-its-relays.md) | store | closed | an overloaded leader gave up its relays | `TestBug4282AHubThatIsSlowItselfKeepsItsRelays` |
| [4300](bug-4300-a-planted-fault-that-was-true.md) | blackbox | closed | two of the black-box check's planted faults could be true |  |
| [4360](bug-4360-a-dropped-rack-read-the-whole-log.md) | agent | closed | a dropped rack read the whole log | `TestBug4360ADroppedJournalReadsNoLogForItsOwnLastEvents` |
| [4361](bug-4361-the-checker-wanted-an-epoch-named-before-it-began.md) | simulator | closed | the checker wanted an epoch named before it began | `TestBug4361OnlyAnEpochThatEnrolledAfterACutNeedNotBeNamedInIt` |
| [4362](bug-4362-a-trickle-of-backlog-from-each-cell.md) | store | closed | a trickle of backlog from each cell | `TestBug4362ABacklogWaitsForABillerThatHasLittleTimeToSpare` |
| [4400](bug-4400-a-long-listing-in-short-windows-stalls-the-biller.md) | biller | closed | a long listing in short windows stalled the biller | `TestBug4400AListingCostsTheSameForAnyNumberOfWindows` |
| [4401](bug-4401-a-restored-collector-dropped-its-refused-meters-in-quadratic-time.md) | collect | closed | a restored collector dropped its refused meters in quadratic time |  |
| [5000](bug-5000-replacement-takes-the-wrong-ids.md) | biller | closed | a replacement takes a trial database's ids | `TestBug5000ANewDatabaseDoesNotGuessWhoseIDsItTakes` |
| [5001](bug-5001-replacement-forgets-the-cutoff.md) | biller | closed | a second replacement forgets the cutoff | `TestBug5001DatabasesWithNoPrefixShareTheirChanges` |
| [5002](bug-5002-cut-off-twin-closes-otherwise.md) | biller | closed | a twin that was cut off gives other amounts under the same ids | `TestBug5002ATwinThatWasCutOffClosesNothingUntilItHasHeardOfChanges` |
| [5003](bug-5003-split-bills-late-meters-again.md) | biller | closed | a database that follows another with fewer cells bills late meters again | `TestBug5003ADatabaseThatFollowsAnotherWithFewerCellsGoesByItsChanges` |
| [5004](bug-5004-copys-cutoff-reaches-the-original.md) | biller | closed | a copy's trial of the cutoff reaches the original | `TestBug5004ACopyChangesTheSettingOnlyOnceItsOriginalIsRemoved` |
| [5005](bug-5005-flag-taken-out-still-passes.md) | biller | closed | a window passes hosts after the flag was taken out | `TestCutoffBills` |
| [5006](bug-5006-kafka-started-over-under-other-ids.md) | delivery | closed | Kafka was sent all history again under other ids | `TestBug5006ATopicGetsNothingOfADatabaseWhoseIdsBeginOtherwise` |
| [5007](bug-5007-expired-cuts-close-as-empty.md) | biller | closed | windows whose cuts have expired close as empty | `TestBug5007ANewDatabaseClosesNoWindowWhoseCutIsGone` |
| [5008](bug-5008-quiet-stall-hides-a-loss.md) | biller | closed | turning the cutoff on in a quiet stall hides passed hosts and a loss | `TestBug5008TheCutoffEndsAQuietStallWithTheWindowsCuts` |
| [5009](bug-5009-from-after-a-recovery.md) | biller | closed | after a recovery, a database that follows with --from loses a passed host's usage | `TestBug5011OnlyTheDatabaseThatClosedThemGoesOnFromWindowsWhoseCutsAreLost` |
| [5010](bug-5010-restore-at-the-cutoff-drops-billed-events.md) | biller | closed | a restored database at the cutoff drops billed events in silence | `TestBug5010AWindowThatIsProvenWithoutBilledEventsStopsADatabaseThatNeverHadThem` |
| [5011](bug-5011-rebuilt-database-moves-late-meters.md) | biller | closed | after a recovery, a new or restored database bills late meters in other rows | `TestBug5011OnlyTheDatabaseThatClosedThemGoesOnFromWindowsWhoseCutsAreLost` |
| [5012](bug-5012-a-cell-is-lost-near-a-windows-end.md) | biller | **open** | a cell that was lost near a window's end took billed events with it | `TestBug5012ALostCellKeepsWhatWasReadOfItNearAWindowsEnd` |
| [5013](bug-5013-billed-events-never-land-again.md) | store | **open** | events that were billed before a recovery never land again | `TestP7ARecoveryWithTheBillsLandsWhatWasNotBilled` |
| [5014](bug-5014-the-advice-overwrote-an-intact-copy.md) | operating | closed | the advice overwrote an intact copy | `TestBug5014TheAdviceForAnUnsealedBackupLandsTheDamagedEvents` |
| [5015](bug-5015-a-timeout-defeated-synchronous-replication.md) | biller | closed | the biller's timeout defeated synchronous replication | `TestBug5015ACommitThatIsGivenUpStillWaitsForTheSynchronousStandby` |
| [5016](bug-5016-a-later-life-disproved-a-forced-reap.md) | biller | closed | a later life disproved a forced reap |  |
| [5020](bug-5020-a-stop-just-before-its-start.md) | trackers | closed | a stop that was dated just before its start cost a lease |  |
| [5021](bug-5021-a-late-stop-after-a-resize.md) | trackers | closed | a resize woke a sandbox that had stopped just before it |  |
| [5022](bug-5022-a-rounded-history-reordered-changes.md) | trackers | closed | a rounded history put a change before the one that it followed |  |
| [5023](bug-5023-a-step-back-after-a-crash-reordered-changes.md) | agent | closed | a step back just after a crash reordered changes |  |
| [5024](bug-5024-a-late-take-ran-free-after-a-crash.md) | trackers | closed | a late take ran free if the agent died before it answered |  |
| [5025](bug-5025-a-saved-resize-was-reported-refused.md) | trackers | closed | a saved resize was reported as refused |  |
| [5026](bug-5026-a-reused-id-was-dropped.md) | trackers | closed | a history could reuse the id of a late change |  |
| [5027](bug-5027-a-new-epoch-refused-meters-that-waited.md) | trackers | closed | a new epoch refused the meters that had waited |  |
| [5028](bug-5028-a-meter-that-gained-an-id-counted-twice.md) | trackers | closed | a meter that gained an id counted twice |  |
| [5029](bug-5029-an-agent-went-back-and-doubled-meters.md) | agent | closed | an agent went back a release and doubled its meters | `TestBug5029NoReleaseOpensAJournalThatItWouldMisread` |
| [5030](bug-5030-a-takeover-zeroed-an-inherited-size.md) | trackers | closed | a takeover renewed an inherited size as 0 | `TestBug3400AClientsSandboxRunsOnUnderANewJournal` |
| [5031](bug-5031-a-long-absence-charged-a-dead-sandbox.md) | trackers | closed | a long absence was charged for a dead sandbox |  |
| [5032](bug-5032-an-end-as-of-now-charged-the-absence.md) | trackers | closed | an end as of now charged a daemon's absence |  |
| [5033](bug-5033-a-quick-reboot-charged-the-outage.md) | agent | closed | a quick reboot charged the outage |  |
| [5034](bug-5034-a-reboot-with-no-event-was-charged.md) | agent | closed | a reboot was charged if no event followed it |  |
| [5035](bug-5035-a-daemon-in-a-time-namespace.md) | trackers | **open** | a daemon in a time namespace was misdated |  |
| [5036](bug-5036-a-slow-clock-in-an-absence-is-unmarked.md) | agent | closed | a clock that was slow only in the agent's absence left no mark |  |
| [5040](bug-5040-a-trial-beside-a-paid-plan.md) | delivery | closed | a trial beside a paid subscription dropped its corrections | `TestBug5040ATrialBesideAPaidSubscriptionMakesNothingFree` |
| [5041](bug-5041-a-new-price-made-paid-time-free.md) | delivery | closed | a new price made another product's trial cover paid time | `TestBug5041ANewPriceMakesNoEarlierTimeFree` |
| [5042](bug-5042-an-unbilled-tenant-lost-its-refund.md) | delivery | closed | a tenant that became unbilled lost its refund | `TestBug5042ARefundOfATenantThatIsNowUnbilledIsListed` |
| [5043](bug-5043-a-corrected-from-sent-nothing.md) | delivery | closed | windows that a wrong `from` had skipped vanished | `TestBug5043WindowsThatFromSkippedAreListedOnceItIncludesThem` |
| [5044](bug-5044-cancelled-usage-was-listed-twice.md) | delivery | closed | a cancelled subscription's usage was listed twice | `TestBug5044TheUsageOfACancelledPeriodIsListedOnce` |
| [5045](bug-5045-a-new-subscription-gave-a-false-difference.md) | delivery | closed | a new subscription gave a false difference | `TestBug5045ANewSubscriptionsUsageIsNotMissedOnTheOldOnesInvoice` |
| [5050](bug-5050-an-upgrade-cleared-the-views-options.md) | biller | closed | an upgrade cleared the views' options | `TestBug5050AnUpgradeKeepsTheViewsOptions` |
| [5051](bug-5051-reader-reports-a-false-database.md) | access | closed | a reader reports a false database to a new cell | `TestBug3322OnlyABillerOrAnOperatorSpeaksForADatabase` |
| [5052](bug-5052-reader-drops-a-cell.md) | access | closed | a reader drops a cell, or moves the biller's position | `TestBug5052AReaderNeitherDropsACellNorTouchesADatabasesPosition` |
| [5053](bug-5053-clients-ignored-the-certificates-cell.md) | access | closed | two clients accepted another cell's certificate | `test_bug_5053_a_certificate_of_another_cell_is_refused` |
| [5060](bug-5060-a-late-pause-was-listed-as-unwatched.md) | trackers | **open** | a late pause was listed as `unwatched` | `TestBug5060NoWindowListsARenewThatALateStopOverrules` |
| [5062](bug-5062-an-old-image-hid-a-loss.md) | biller | closed | an old image hid a loss | `TestBug3015BillsSaysThatALostHostHasSinceBeenBilled` |
| [5063](bug-5063-verify-hid-an-earlier-epochs-damage.md) | agent | closed | `journal verify` hid an earlier epoch's damage | `TestBug5063VerifyShowsTheDamageThatAnEarlierEpochStallsFor` |
| [5064](bug-5064-followers-were-not-told-of-a-setback.md) | readers | closed | followers were not told of a setback | `TestBug5064AFollowerIsToldOfEachSetbackOnce` |
| [5065](bug-5065-a-stale-address-recorded-a-false-setback.md) | biller | closed | a stale address recorded a false setback | `TestBug5065ABillerReadsNoStandby` |
| [5066](bug-5066-restore-of-an-untold-close.md) | biller | **open** | a restore of a close that no cell heard of records no setback | `TestBug5066ARestoreOfACloseThatACellWasDownForIsAnUnprovenSetback` |
| [5067](bug-5067-a-close-passes-a-slow-save.md) | biller | closed | a close passed the save that it needed | `TestBug2263ALateChangeAmongSavedRenewsOutlivesItsCell` |
| [5068](bug-5068-a-restart-cleared-the-delivery-lag.md) | delivery | closed | a restart cleared the alert for a late delivery | `TestBug5068ARestartKeepsTheLag` |
| [5069](bug-5069-slow-clock-is-passed.md) | store | closed | a host with a slow clock is passed in every window | `TestBug5069AHostWithASlowClockIsAwaitedAndOneWithASlowLinkIsPassed` |
| [5070](bug-5070-passed-host-stays-passed.md) | store | closed | a host whose holds overlap stays passed for good | `TestBug5070OnceFaultsEndTheCutoffPassesNobody` |
| [5100](bug-5100-billers-take-turns-in-a-backlog.md) | biller | closed | a biller and its standby took turns in a backlog, and closed nothing | `TestBug5100AStandbyNeverMakesClosingSlower` |
| [5101](bug-5101-billers-take-turns-in-a-slow-close.md) | biller | closed | a biller and its standby took turns in a slow close | `TestBug5101AWindowThatIsSlowToStageClosesWithAStandby` |
| [5102](bug-5102-the-transcript-starves-the-save.md) | biller | closed | the transcript starved the save that a close waited for | `TestBug5102SavesDoNotQueueBeforeASlowDatabase` |
| [5103](bug-5103-passed-hosts-never-catch-up.md) | biller | closed | passed hosts never caught up | `TestBug5103PassedHostsCatchUpWheneverWaitingWould` |
| [5104](bug-5104-late-renews-cost-ever-more.md) | biller | closed | late renews cost more and more | `TestBug5104EventsThatAreAlwaysLateNeedNothingOfTheirSandboxsPast` |
| [5105](bug-5105-adjustments-outgrow-the-memory.md) | biller | closed | a return's adjustments outgrew the memory | `TestBug5105AWindowsAdjustmentsNeedNotFitInMemory` |
| [5106](bug-5106-a-lagging-cell-makes-every-close-save.md) | biller | closed | a cell that lagged made every close wait for a save | `TestBug5106ACellThatLagsMakesNoCloseWaitForASave` |
| [5107](bug-5107-the-tail-takes-the-scratch-disk.md) | biller | closed | a tail kept the scratch disk while the biller exited for want of it | `TestBug5107ATailLeavesAFullScratchDiskToWhatBillingNeeds` |
| [5108](bug-5108-a-large-return-jams-a-small-store.md) | store | **open** | at the cutoff, a large return jams a small store | `TestBug5108AReturnLargerThanTheStoreDrainsAtTheCutoff` |
| [5109](bug-5109-slow-backlogs-block-a-healthy-host.md) | store | closed | slow backlogs took a healthy host's room at the leader | `TestBug5109SlowMessagesKeepNoHealthyHostWaiting` |
| [5110](bug-5110-adjustments-took-a-delivery-gigabytes.md) | delivery | closed | adjustments took a delivery gigabytes | `TestBug5110APageEndsBeforeItsAdjustmentsFillTheMemory` |
| [5111](bug-5111-a-follower-never-got-a-large-page.md) | delivery | closed | a follower never got a large page | `TestBug5111AReadEndsOnlyWhenTheDatabaseIsSilent` |
| [5112](bug-5112-ended-sandboxes-filled-the-table.md) | agent | closed | sandboxes that reboots had ended filled the table |  |
| [5113](bug-5113-a-mapping-edit-took-minutes.md) | delivery | closed | an edit of a mapping took minutes | `TestBug5113ValuesThatActAlikeAreTriedOnce` |
| [5114](bug-5114-the-views-were-quadratic-in-meters.md) | biller | closed | the views took time by the square of a row's meters | `TestBug5114TheViewsReadARowOfManyMeters` |
| [5120](bug-5120-flag-put-back-ends-no-stall.md) | biller | closed | putting the flag back ends no stall | `TestBug5120AFlagThatIsPutBackEndsTheStall` |
| [5121](bug-5121-once-by-tenant-ends-no-stall.md) | biller | closed | the cutoff ends no stall of a database that was once billed by tenant | `TestBug5121TheCutoffEndsAStallOfADatabaseThatWasOnceBilledByTenant` |
| [5122](bug-5122-cutoff-never-resumes.md) | store | closed | the cutoff never resumes after an outage longer than retention | `TestBug5122TheCutoffResumesAfterAnOutageLongerThanRetention` |
| [5123](bug-5123-recovery-stops-a-sound-database.md) | biller | closed | a recovery with bills at the cutoff stops a sound database | `TestBug5123TheCellSaysWhetherItLacksBilledEvents` |
| [5124](bug-5124-copy-that-adds-a-cell.md) | biller | closed | a copy that adds a cell stops the original | `TestBug5124ACellThatOnlyACopyHasAddedDoesNotStopTheOriginal` |
| [5125](bug-5125-a-leader-with-a-wrong-mtu-stays.md) | store | closed | a leader that lost large packets both ways kept the lead | `TestBug5125ALeaderThatHearsOnlyHeartbeatsStepsDown` |
| [5126](bug-5126-a-carried-host-sticks-behind-a-wrong-mtu.md) | agent | closed | a host stayed with a follower that lost its batches | `TestBug5126AHostLeavesAFollowerThatCarriesNoBatch` |
| [5127](bug-5127-the-rescuer-could-not-adopt-a-new-host.md) | operating | closed | the rescuer could not adopt a new host | `TestBug5127AHostThatDiedBeforeItHeardItsFirstEpochIsAdopted` |
| [5128](bug-5128-one-cells-outage-stopped-every-rescue.md) | operating | closed | one cell's outage stopped every rescue | `TestBug5128OneCellsOutageLeavesTheOtherCellsToBeRescued` |
| [5129](bug-5129-power-returns-without-a-host.md) | store | closed | power returned without one host, and every tenant waited for a person | `TestBug5129BillsGoOnWithoutAHostByAnUnprovenTimeAndAreNeverEarly` |
| [5130](bug-5130-an-old-stop-with-meters-failed-later-starts.md) | trackers | closed | an old stop with meters failed every later start |  |
| [5131](bug-5131-a-datestyle-stopped-the-biller.md) | biller | closed | a DateStyle stopped the biller | `TestBug5131AnyDateStyleWillDo` |
| [5132](bug-5132-an-upgrade-by-a-rotated-role-broke-the-views.md) | biller | closed | an upgrade by a rotated role broke the views | `TestBug5132AnUpgradeByAMemberOfTheOwnerLeavesEveryRoleItsRights` |
| [5133](bug-5133-a-logical-copy-stopped-at-the-upgrade.md) | biller | closed | a logical copy stopped at the upgrade | `TestBug5133TheManualsStepsKeepALogicalCopyThroughAnUpgrade` |
| [5134](bug-5134-a-failed-copy-poisoned-a-pooler.md) | biller | closed | a failed COPY poisoned a pooler's connection | `TestBug5134APoolerDoesNotReuseASessionThatRefusedPages` |
| [5135](bug-5135-a-paused-pooler-got-too-many-connections.md) | biller | closed | a paused pooler got too many connections | `TestBug5135APausedPoolerGetsFewConnections` |
| [5136](bug-5136-a-frozen-standby-stops-the-leader.md) | biller | closed | a frozen standby stopped the leader on SQLite | `TestBug5136AStandbyStoresDropsAndLossesOnlyOnceItTakesOver` |
| [5207](bug-5207-old-cells-share-ids.md) | biller | **open** | the databases of two old cells give the same ids | `TestBug5207TheDatabasesOfTwoOldCellsHaveDifferentIDs` |
| [5208](bug-5208-restore-forgets-a-cell-below-level-3.md) | biller | **open** | below level 3, a restore can forget a cell | `TestBug5208ACellBelowLevel3ShowsThatARestoreHasForgottenAnother` |
| [5210](bug-5210-late-epoch-is-not-named.md) | store | **open** | a host that enrols after a cut is named in no window | `TestBug5210ACutNamesAHostThatEnrolsLateWithEarlierEvents` |
| [5300](bug-5300-a-refused-upgrade-raised-the-level.md) | store | closed | a refused `cell upgrade` raised the level | `TestBug5300ACellOfTheLastReleaseAtLevel2GoesStraightToLevel4` |
| [5320](bug-5320-a-late-take-whose-answer-is-lost-twice.md) | trackers | closed | a late take ran free if its answer was lost twice |  |
| [5321](bug-5321-an-end-as-of-now-in-a-resumed-history.md) | trackers | closed | an end as of now charged an absence if it waited for the next agent |  |
| [5380](bug-5380-a-test-waited-for-a-generation-to-end.md) | archive | closed | a test of the archiver waited for a generation to end | `TestAnArchiverIsKilledBeforeAndAfterEachKindOfRequest` |
| [5381](bug-5381-a-test-had-to-outrun-a-renew.md) | trackers | closed | a test of the Python tracker had to outrun a renew |  |
| [5400](bug-5400-a-cursor-expired-after-its-opening.md) | readers | closed | one late event at the edge of retention stopped all bills | `TestBug5400ACursorWhoseDefinitionsAreGoneIsRefusedBeforeItsStreamOpens` |
| [5420](bug-5420-a-python-tracker-stopped-renewing.md) | trackers | closed | a Python tracker stopped renewing for good |  |
| [5421](bug-5421-an-abandoned-start-fenced-its-successor.md) | trackers | closed | a start that was given up fenced the tracker that replaced it | `TestBug5421AClosedConnectionIsSeenWithNoRead` |
| [5422](bug-5422-a-close-looked-like-a-refusal.md) | trackers | closed | in Python, closing a tracker reported queued changes as refused |  |
| [5423](bug-5423-queued-resizes-dropped-the-take.md) | trackers | closed | over 32 queued resizes dropped a take from a client's history | `TestBug5423NoChangeOfThePresentRunIsOutdated` |
| [5424](bug-5424-a-long-queue-refused-saved-resizes.md) | trackers | closed | after a long queue, saved resizes were refused, and nothing new was saved for minutes |  |
| [5440](bug-5440-a-damaged-definition-loses-intact-events.md) | store | **open** | a damaged definition loses intact events | `TestBug5440AnIntactEventOutlivesTheDefinitionOfAnotherSandbox` |
| [5441](bug-5441-a-restart-kept-a-clock-dispute.md) | store | closed | a restart kept a dispute between clocks for good | `TestBug5441ADisputeThatARestartRemembersEndsOnceTheClocksAgree` |
| [5442](bug-5442-a-numbered-newcomer-stranded-kept-events.md) | store | closed | a numbered newcomer stranded the kept events | `TestBug5442KeptEventsAreComparedWithNumberedNewcomers` |
| [5443](bug-5443-a-slow-boot-charged-the-outage.md) | agent | closed | after a boot with a slow clock, the outage was charged | `TestP1ToP8` |
| [5444](bug-5444-the-joined-scenario-stopped-its-hosts-too-soon.md) | checks | closed | the black-box scenario `joined` stopped its hosts too soon |  |
| [5445](bug-5445-a-whole-database-is-refused-as-bills.md) | store | closed | a recovery refuses a whole database as its bills | `TestBug5445TheRecordOfADatabaseThatHasLeftNothingOutReachesBackToAnySurvivor` |
| [5460](bug-5460-a-kept-time-was-outvoted.md) | store | closed | three rebooted replicas outvoted one that had kept the time | `TestBug5460ATimeThatOneReplicaHasKeptIsNotOutvoted` |
| [5500](bug-5500-a-reader-registers-where-it-cannot-read.md) | readers | closed | a reader could register at a cursor that cannot be read | `TestBug5500AReaderCannotRegisterWhereTheDefinitionsAreGone` |
| [5520](bug-5520-settled-windows-were-sent-or-listed-again.md) | delivery | closed | settled windows were sent or listed again | `TestBug5520SettledWindowsAreNeitherSentNorListedAgain` |
| [5522](bug-5522-an-earlier-subscription-ended-its-successors-check.md) | delivery | closed | an earlier subscription ended its successor's check | `TestBug5522AnEarlierSubscriptionOfTheSameDatesEndsNoCheckOfItsSuccessor` |
| [5523](bug-5523-a-dropped-event-was-listed-as-its-whole-window.md) | delivery | closed | a dropped event was listed as its whole window | `TestBug5523AWaitingEventIsSentOnceFromIsPutBack` |
| [5524](bug-5524-a-paused-trials-usage-was-charged.md) | delivery | closed | a paused trial's usage was charged | `TestBug5524LateUsageOfAPausedSubscriptionsTrialIsNotCharged` |
| [5540](bug-5540-a-prompt-stop-before-a-resize.md) | trackers | closed | bug 5021 remained for a stop that was recorded at once |  |
| [5541](bug-5541-a-restart-swapped-two-resizes.md) | trackers | closed | an agent's restart swapped two resizes |  |
| [5542](bug-5542-a-late-end-and-a-restart-freed-the-next-run.md) | trackers | closed | a late end and an agent's restart made the next run free |  |
| [5543](bug-5543-an-upgrade-in-a-time-namespace-looked-like-a-reboot.md) | agent | closed | a Go daemon's upgrade in a time namespace looked like a reboot |  |
| [5560](bug-5560-copy-of-an-earlier-release-has-no-home.md) | biller | closed | a copy of a database of 0.6.0 still changes its original | `TestBug5560ACopyThatHasNoHomeYetTakesItsOriginals` |
| [5561](bug-5561-from-after-a-recovery-without-bills.md) | biller | closed | after a recovery without bills, --from loses a passed host | `TestBug5561AfterARecoveryWithoutBillsTheNewFlagShowsHowTheOldDatabaseMayHaveClosed` |
| [5600](bug-5600-each-late-name-asks-the-archive.md) | biller | closed | each new name of a return asked the archive | `TestBug5600OnlyALateNameThatHasLatelyLeftAsksTheArchive` |
| [5601](bug-5601-a-restless-sandbox-keeps-every-step.md) | biller | closed | a restless sandbox kept every step | `TestBug5601ARestlessSandboxKeepsOnlyItsLastFewSteps` |
| [5620](bug-5620-a-backlog-begins-unpaced.md) | store | closed | a passed host's backlog began at full speed | `TestBug5620APassedHostsBacklogWaitsFromItsFirstBatch` |
| [5640](bug-5640-a-return-wrote-a-transcript-and-then-a-save.md) | biller | closed | a return wrote a long transcript, and then waited for a save anyway | `TestBug5640OnlyALegWithTooManyLateEventsIsGivenUp` |
| [5641](bug-5641-a-successor-wrote-a-whole-returns-history.md) | biller | closed | a successor wrote a whole return's history before it closed | `TestBug5641ASuccessorHasLittleHistoryToWrite` |
| [5642](bug-5642-an-awaited-return-waited-for-its-transcript.md) | biller | closed | an awaited return waited for its own transcript | `TestBug5642ABacklogThatOutweighsTheBookIsNotTranscribed` |
| [5660](bug-5660-a-long-wait-slowed-a-takeover.md) | biller | closed | the longer a standby had waited, the slower its first close | `TestBug5660AStandbyKeepsNothingOfItsEmptyPours` |
| [5680](bug-5680-idle-rates-end-prepayment.md) | biller | closed | idle rates ended prepayment within a long window | `TestBug5680StoppedSandboxesLeaveTheirRatesMemory` |
| [5700](bug-5700-aged-sandboxes-outgrew-the-memory.md) | biller | closed | aged sandboxes outgrew the memory | `TestBug5700ALargeStateKeepsNoPastInMemory` |
| [5720](bug-5720-a-forgotten-sandboxs-note-was-saved-for-ever.md) | agent | closed | a forgotten sandbox's note was saved for ever |  |
| [5760](bug-5760-a-million-lines-outgrew-the-memory.md) | biller | closed | the close of a million lines could outgrow the memory | `TestAMillionLinesOfOneTenantStayWithinTheMemory` |
| [5802](bug-5802-a-reboot-marked-a-sandbox-that-only-had-meters.md) | agent | closed | a reboot marked a sandbox that only had meters on that host |  |
| [5804](bug-5804-a-suspension-in-an-absence-freed-time-that-ran.md) | agent | closed | a suspension in the agent's absence freed time that ran |  |
| [5820](bug-5820-a-standby-begins-again-after-adopting.md) | biller | closed | a standby begins again after adopting | `TestBug5820AnAdoptionFreesTheStandbysScratchFile` |
| [5840](bug-5840-the-checker-ignores-a-renew-after-its-last-window.md) | simulator | closed | the checker ignores a renew after its last window | `TestBug5840ARunAtTheCutoffAccountsPastItsLastEvent` |
| [5841](bug-5841-a-second-snapshot-took-the-firsts-shards.md) | biller | closed | a second snapshot took the first one's shards | `TestP9AnAssumedStopThatRelease01ReadIsPassedOver` |
| [5842](bug-5842-a-large-request-raised-the-agents-limit.md) | agent | closed | a large request raised the agent's memory limit | `TestTheAgentStaysIn64MiBAtEveryLimit` |
| [5900](bug-5900-unresolved-entries-outgrew-memory.md) | biller | closed | a window's unresolved entries outgrew `--memory` | `TestBug5900UnresolvedEntriesLeaveMemoryAndStayTheSame` |
| [5901](bug-5901-a-stopped-copy-fills-the-database.md) | biller | closed | a statement that a dead biller left unfinished fills the database | `TestBug5901ACopyIsEndedOnceItStopsAndNotWhileItIsSlow` |
| [5902](bug-5902-a-waiting-commit-was-not-named.md) | biller | closed | the log did not say what a commit was waiting for | `TestBug5902TheLogNamesWhatACommitWaitsFor` |
| [5903](bug-5903-a-full-database-was-never-swept.md) | biller | closed | a database that a backup had let fill was never swept again | `TestBug5903GarbageBinsAreEmptiedWithinAWriteAndOnlyByTheLeader` |
| [5905](bug-5905-each-failed-commit-left-a-bill.md) | biller | closed | each refused commit left a staged copy of the bill | `TestBug5905ACommitThatIsTriedAgainStagesNothingMore` |
| [5906](bug-5906-a-late-stop-reread-a-whole-life.md) | biller | closed | after a restart, a late stop read the cell back to its sandbox's claim | `TestBug5906ALateStopReadsOnlyTheEndOfALongStep` |
| [5907](bug-5907-the-log-blamed-a-healthy-watermark.md) | biller | closed | the log blamed a cell's watermark when only its stream was failing | `TestBug5907TheLogBlamesACellsWatermarkOnlyIfThatStandsStill` |
| [5908](bug-5908-requests-for-usage-outgrow-the-memory.md) | biller | closed | requests for live usage outgrow the biller's memory | `TestBug5908OnlyALargeViewWaitsForATurn` |
| [5910](bug-5910-each-close-rewrites-all-unproven-windows.md) | biller | **open** | each close rewrites the tallies of all unproven windows | `TestBug5910ACheckpointDoesNotGrowWithAnAbsence` |
| [5920](bug-5920-a-quick-reboot-cut-a-backfilled-renew.md) | agent | closed | after a quick reboot, a backfilled renew made its lease free |  |
| [5921](bug-5921-a-stop-at-a-power-cut-was-unwatched.md) | agent | closed | a dated stop just before a power cut was listed as `unwatched` |  |
| [5922](bug-5922-a-stand-in-renew-followed-its-end.md) | trackers | closed | the renew that stood in for an aged start came after its end |  |
| [5923](bug-5923-a-trackers-past-outgrows-64-mib.md) | trackers | **open** | a tracker's past takes the agent over 64 MiB |  |
| [5924](bug-5924-a-change-of-the-past-overruled-an-assumed-end.md) | trackers | closed | a change of the past overruled an assumed end |  |
| [5925](bug-5925-a-client-made-up-a-yes.md) | trackers | closed | with no `alive`, a repeated start revived a dead sandbox |  |
| [5927](bug-5927-a-reboot-revived-an-ended-run.md) | trackers | closed | a history after a reboot revived a run that had been ended |  |
| [5928](bug-5928-a-repeat-erased-a-clients-stop.md) | trackers | closed | a repeated start made a client forget the stop |  |
| [5940](bug-5940-a-dropped-cell-is-shut-down-before-it-is-archived.md) | archive | closed | a dropped cell is shut down before its last window is archived |  |
| [5941](bug-5941-a-second-recovery-forgot-the-lost-cuts.md) | store | closed | a second recovery forgot the cuts that the first had lost | `TestBug5941ACellRemembersTheCutsThatAnEarlierRecoveryLost` |
| [5942](bug-5942-an-old-backups-bills-hid-an-earlier-recovery.md) | store | closed | an old backup's bills hid an earlier recovery | `TestBug5942ADatabaseThatIsBehindAnEarlierRecoverysLostCutsIsRefused` |
| [5960](bug-5960-a-late-resize-defeated-a-yes.md) | trackers | closed | after a late resize, a yes no longer overruled a wrong list |  |
| [5961](bug-5961-a-suspension-was-taken-off-twice.md) | agent | closed | a suspension in the agent's absence was taken off twice |  |
| [5962](bug-5962-a-late-end-was-moved-behind-the-next-start.md) | trackers | closed | a late end was moved behind the next start |  |
| [5963](bug-5963-a-resumed-history-revived-an-ended-run.md) | trackers | closed | a client's own history revived a run that had been ended |  |
| [5964](bug-5964-a-late-stop-unlisted-the-next-run.md) | agent | closed | a late stop took the next run off the list |  |
| [5965](bug-5965-a-rounded-history-hid-a-repeat.md) | trackers | closed | a rounded history hid that a start was a repeat |  |
| [5966](bug-5966-a-later-suspension-hid-an-earlier-one.md) | agent | closed | a later suspension's note hid an earlier one |  |
| [5967](bug-5967-a-clearing-up-during-a-slow-start.md) | trackers | closed | an end from during a slow start charged the absence |  |
| [5968](bug-5968-a-second-try-lost-a-resumption.md) | trackers | closed | a second try at a start lost the renew after a suspension |  |
| [5969](bug-5969-a-misplaced-suspension-freed-the-new-size.md) | agent | closed | a misplaced suspension freed a sandbox's new size |  |
| [5970](bug-5970-a-wake-or-an-earlier-run-revived-an-ended-one.md) | trackers | closed | a wake, or an earlier run, revived a run that had been ended |  |
| [5980](bug-5980-the-agent-deleted-what-it-said-to-keep.md) | agent | closed | the agent deleted the events for which it said to keep the disk | `TestBug5980AJournalKeepsTheBilledEventsThatTheCellLacks` |
| [5981](bug-5981-dump-hid-the-events-that-were-left-out.md) | agent | closed | `journal dump` did not print the events that an adoption left out | `TestP7ARecoveryWithTheBillsLandsWhatWasNotBilled` |
| [5982](bug-5982-retention-dropped-the-seconds-before-a-pass.md) | store | closed | retention dropped the seconds before a pass | `TestBug5982RetentionKeepsTheSecondsBeforeAHostWasPassed` |
| [6000](bug-6000-an-unapplied-registration-lacks-its-lookback.md) | store | closed | a registration that was not yet applied did not keep its lookback | `TestBug6000ARegistrationThatIsNotYetAppliedPinsItsLookback` |
| [6001](bug-6001-a-lookback-outlasted-its-generations.md) | store | closed | a lookback outlasted its generations, and filled a small archive | `TestBug6001ALookbackReachesOnlyToGenerationsThatCanGoOn` |
| [6002](bug-6002-retention-forgot-a-cutoff-that-had-ended.md) | store | closed | retention forgot the closed windows of a biller that had left the cutoff | `TestBug6002RetentionKeepsThoseWindowsAfterTheBillerHasLeftTheCutoff` |
| [6030](bug-6030-retention-forgot-a-short-absence.md) | store | closed | retention forgot a short absence | `TestBug6030RetentionRemembersAShortAbsenceAtAnOldPosition` |
| [6031](bug-6031-a-recoverys-bills-cut-an-entrys-lookback.md) | store | closed | a recovery's bills cut an entry's lookback | `TestCutoff` |
| [6032](bug-6032-status-did-not-say-that-a-backlog-waits-for-the-biller.md) | store | closed | `status` did not say that a backlog waits for the biller | `TestBug6032ABacklogThatWaitsForABillerSaysSo` |
| [6033](bug-6033-a-stuck-biller-need-never-let-go.md) | biller | closed | a stuck biller need never let go of a backlog | `TestBug6033ABillerThatIsStuckLetsGoWhateverStands` |
| [6034](bug-6034-retention-missed-a-pass-after-the-billers-position.md) | store | closed | retention missed a pass that began after the biller's position | `TestBug6034RetentionKeepsAWindowThatWasCutAfterTheBillersPosition` |
| [6060](bug-6060-a-return-crowds-out-its-departures.md) | biller | closed | a return's own sandboxes pushed out the departures that it needed | `TestBug6060AReturnsOwnSandboxesDoNotCrowdOutItsDepartures` |
| [6061](bug-6061-each-turn-read-the-whole-archive.md) | biller | closed | each turn of a large slice read the whole archive | `TestBug6061ASliceOfManyTurnsReadsTheArchiveOnce` |
| [6062](bug-6062-a-standby-began-again-at-the-first-checkpoint.md) | biller | closed | a standby threw its pass away at a new database's first checkpoint | `TestBug6062AStandbyKeepsItsPassAtANewDatabasesFirstCheckpoint` |
| [6063](bug-6063-a-slow-load-was-blamed-on-a-cell.md) | biller | closed | a biller blamed a cell for its own loading | `TestBug6063ABillerBlamesNoCellForItsOwnLoading` |
| [6064](bug-6064-explain-was-refused-after-a-return.md) | biller | closed | `bills --explain` was refused after a return | `TestBug6064ExplainWaitsForASaveAsLongAsABillerRuns` |
| [6065](bug-6065-a-returns-first-window-had-no-quota.md) | biller | closed | a return's first window had no quota of late events | `TestBug6065AReturnsFirstWindowTakesNoMoreThanItMustOnceItHasManyAdjustments` |
| [6100](bug-6100-a-take-after-its-own-clearing-up.md) | trackers | closed | a run was free if its take came after its stop |  |
| [6101](bug-6101-many-deaths-forgot-the-list.md) | trackers | closed | after very many deaths, an end as of now charged the absence |  |
| [6102](bug-6102-a-yes-to-a-new-run-charged-the-absence.md) | trackers | closed | a yes to a new run charged the dead run's absence |  |
| [6103](bug-6103-an-unbilled-tenants-sent-row-was-not-compared.md) | deliver | closed | a sent row was no longer compared once its tenant was `unbilled` |  |
| [6105](bug-6105-the-example-biller-printed-long-numbers.md) | examples | closed | the example biller printed integers that a reader may round |  |
| [6106](bug-6106-a-repeated-take-had-no-early-notes.md) | trackers | closed | an assumed end was listed though a history had overruled it |  |
| [6107](bug-6107-three-faults-of-the-leaving-scenario.md) | tests | closed | the black-box scenario `leaving` failed a product that was right |  |
| [6108](bug-6108-an-end-after-a-slow-boot-was-placed-late.md) | trackers | **open** | an end after a slow boot is placed 0.4 s late |  |
| [6130](bug-6130-a-long-pause-fills-a-pooler.md) | biller | **open** | a long pause of PgBouncer fills it with clients that have gone | `TestBug6130ALongPauseOfAPoolerGetsItFewClients` |
| [6131](bug-6131-a-stall-spills-more-than-it-did.md) | biller | **open** | a stall fills the scratch disk sooner than in 0.6.0 |  |
| [6160](bug-6160-a-large-archive-slows-a-return.md) | biller | **open** | a return slows once millions of sandboxes have ended during it | `TestBug6160ANewLateNameAsksNoArchiveHoweverManyHaveLeft` |
| [6200](bug-6200-a-stop-abandoned-a-moving-tail.md) | biller | closed | a stop gave up a tail that was still being stored | `TestP7AFollowerOfCommitsMissesNoRowOfABillerThatNeverSawItsRival` |
| [6201](bug-6201-lost-cell-gave-up-a-cell-that-was-back.md) | biller | closed | `--lost-cell` gave up a cell that had come back | `TestBug6201ACellThatAnswersWhileLostCellWaitsIsNotGivenUp` |
| [6202](bug-6202-unsealed-events-waited-behind-sealed-ones.md) | biller | closed | a silent cell's unsealed events waited behind sealed ones |  |
| [6220](bug-6220-a-misdated-end-is-given-to-a-dead-run.md) | trackers | **open** | an end from just before its start is given to a dead run |  |
| [6221](bug-6221-a-stale-mark-frees-a-late-run.md) | trackers | **open** | a stale mark frees a run that was recorded late |  |
