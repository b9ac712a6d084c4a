# Bugs

Each entry says how a bug showed, its cause, its fix and its tests. The table gives the first of those tests that still exists. A few went with the code that they covered. The bugs that are still open are [known issues](../../docs/known-issues.md).

| Bug | Symptom | Test |
| --- | --- | --- |
| [1](bug-001-tracker-clock-steps.md) | The tracker counted time by the wall clock | `TestATrackerBillsWhatRanThroughAnyTrouble` |
| [2](bug-002-tracker-renews-across-an-outage.md) | A tracker's start renewed across an outage | `TestATrackerBillsWhatRanThroughAnyTrouble` |
| [3](bug-003-tracker-no-grant.md) | A missing grant blocked a tracker | Since removed or renamed |
| [4](bug-004-tracker-second-meter.md) | A second meter with the same time was confirmed and dropped | `TestAChangesIDIsFixed` |
| [5](bug-005-tracker-renews-the-dead.md) | A tracker renewed sandboxes that had stopped | `TestATrackerBillsWhatRanThroughAnyTrouble` |
| [6](bug-006-python-refusal-takes-effect.md) | A change that Python refused took effect | `test_a_refusal_changes_nothing` |
| [7](bug-007-tracker-restart-drops-time.md) | A tracker's restart left time unbilled | Since removed or renamed |
| [8](bug-008-tracker-late-resize.md) | A late resize was charged at the old size | `TestATrackerBillsWhatRanThroughAnyTrouble` |
| [9](bug-009-a-slow-clocks-time.md) | A slow clock's time was believed after its correction | `TestP9ATimeFromAnEarlierSpellIsShiftedWithIt` |
| [10](bug-010-five-minutes-never-ended.md) | The five minutes after a correction never ended | `TestP9AHoldHoursAfterACorrectionKeepsItsTime` |
| [11](bug-011-a-right-time-was-shifted.md) | A right time was shifted | `TestP9ATimeFromBeforeAPauseIsNotShiftedByIt` |
| [12](bug-012-late-retry-by-a-wrong-clock.md) | A late retry by a clock known to be wrong | `TestP9ALateEventByAWallClockKnownToBeWrongKeepsItsTime` |
| [13](bug-013-no-room-for-the-first-time.md) | A full event lost its true time | `TestP9AnEventWithNoRoomForItsFirstTimeIsBilledAtItsTrueTime` |
| [14](bug-014-a-paused-cell-lent-its-time.md) | A paused cell outvoted right clocks | `TestP9APausedCellDoesNotOutvoteARebootedHost` |
| [15](bug-015-a-retry-revived-a-dead-sandbox.md) | A retry revived a sandbox that a reboot had ended | `TestP9ARetryFromBeforeARebootRevivesNothing` |
| [16](bug-016-frontier-by-an-unproven-clock.md) | The frontier went by an unproven clock | `TestP10TheFrontierPassesNoAbsentHostUntilTheTimeIsProven` |
| [17](bug-017-the-watchdog-killed-a-long-shift.md) | The watchdog killed a long shift | `TestP1ALongBacklogIsShiftedInStepsWhileAppendsGoOn` |
| [18](bug-018-a-retry-on-another-journal.md) | A retry on a restored or new journal landed again | See the entry |
| [19](bug-019-forgotten-ids.md) | A retry with a time was saved twice | `TestP1ASlowClockLetsNoForgottenIDThrough` |
| [20](bug-020-ids-fill-a-small-journal.md) | Single appends filled a small journal for good | `TestSingleAppendsWithIDsNeverFillASmallJournal` |
| [21](bug-021-a-full-disk-cannot-rewrite.md) | A backlog that filled its disk never landed | See the entry |
| [22](bug-022-clone-after-the-log-expired.md) | A clone's events were taken for landed | `TestP1ACloneThatHasRestartedOwesWhatTheExpiredLogCannotShow` |
| [23](bug-023-copies-reuse-a-seq.md) | Two copies used one seq (fixed for exported ids at level 2) | `TestAnEpochAndSeqNameOneEventThoughACopyIsForgotten` |
| [24](bug-024-retire-beside-another-epoch.md) | A host retired, and its other journal had not | `TestP6RetireFailsWhileAnotherJournalOfTheHostHasNotLeft` |
| [25](bug-025-adopter-trims.md) | An adopter trimmed by its own defaults | `TestAnAdopterKeepsWhatTheAgentWasToldToKeep` |
| [26](bug-026-out-of-use-fences-first.md) | An out-of-use disk could not land in a cell that had forgotten it | `TestP1ADiskThatIsOutOfUseLandsInARecoveredCellThatForgotItsHost` |
| [27](bug-027-wait-landed.md) | WaitLanded vouched for damaged events | `TestP1WaitLandedFailsWhileDamagedEventsAreOwed` |
| [28](bug-028-fence-if-idle.md) | A fence without --force sealed a busy host | `TestP6AFenceIfIdleWaitsForTheSandboxesOfAHostThatWasAway` |
| [29](bug-029-grants-turned-off.md) | Turning grants off broke their promise | `TestP10AHostThatTurnsGrantsOffKeepsToThemUntilItHasAllTenants` |
| [30](bug-030-a-released-grant-revived.md) | A flipped bit brought back a released grant | See the entry |
| [31](bug-031-grants-over-the-limit.md) | A host asked for more grants than the store allows | `TestAHostThatLosesAFullTableOfGrantsShipsForOtherTenants` |
| [32](bug-032-one-witness-was-overruled.md) | Two old disks outvoted a witness | `TestP7OneWitnessStallsACellWhoseMajorityIsOld` |
| [33](bug-033-a-leader-short-of-space.md) | A leader that was short of space kept the lead | `TestALeaderNearItsReserveHandsOverToARoomierReplica` |
| [34](bug-034-a-full-follower-never-freed.md) | A full follower never freed its disk | `TestAFullFollowerFreesWhatTheLeaderHasDropped` |
| [35](bug-035-a-full-disk-kept-the-lead.md) | A full disk won an election and kept the lead | `TestAFullDiskThatWinsAnElectionHandsOver` |
| [36](bug-036-a-hung-early-write.md) | A write that hung ahead of its sync went unnoticed | `TestALeaderWhoseEarlyWriteHangsHandsOver` |
| [37](bug-037-a-hung-follower-pinned-retention.md) | A follower with a hung disk pinned retention | `TestAFollowerWithAHungDiskServesNobodyAndHoldsNothingBack` |
| [38](bug-038-a-pause-delayed-an-election.md) | A pause delayed an election by over 45 s | `TestAPauseDelaysNoLaterCampaign` |
| [39](bug-039-a-leader-that-could-not-replicate.md) | A leader that could not replicate kept the lead | `TestALeaderThatCannotSendEntriesStepsDown` |
| [40](bug-040-wide-events-exhausted-a-replica.md) | Legal events exhausted every replica | `TestAnOpenSegmentOfWideEventsTakesLittleMemory` |
| [41](bug-041-untaken-replies.md) | Untaken replies held memory, and a paused stream a turn | `TestUntakenPartsOfABackupAreFewAndHaveADeadline` |
| [42](bug-042-removing-a-stranger.md) | `cell remove` of an address that was no member succeeded | `TestOnlyAnAddressThatWasAMemberCanBeRemoved` |
| [43](bug-043-a-recovery-could-not-be-corrected.md) | A recovery's watermark and bills could not be corrected | `TestP7ASlipInARecoveryIsCorrectedAndNothingIsBilledTwice` |
| [44](bug-044-bills-from-a-standby.md) | A recovery read its bills from a standby | `TestP7ARecoveryTakesNoBillsFromAStandbyThatLags` |
| [45](bug-045-a-drill-stopped-the-cell.md) | A recovery on a stray replica stopped a live cell | `TestADrillCannotRecoverACellThatServes` |
| [46](bug-046-a-restore-deleted-files.md) | A restore deleted other people's files | `TestNeitherARestoreNorAReplicaChangesADirectoryThatIsInUse` |
| [47](bug-047-a-survivor-that-was-copying.md) | A survivor that was copying the log was refused | `TestP1ASurvivorThatWasCopyingRecoversFromWhatItHadBefore` |
| [48](bug-048-archive-keeps-abandoned-life.md) | The archive kept an abandoned life | `TestARestoreGivesThePresentLifeAfterARecoveryIsDoneAgain` |
| [49](bug-049-archive-unmounted.md) | The archiver wrote under an empty mount point | `TestAnArchiverStopsWhileItsVolumeIsUnmounted` |
| [50](bug-050-verify-passes-damage.md) | `archive verify` passed damage | `TestEveryFlippedBitOfAWindowOrItsManifestIsFound` |
| [51](bug-051-a-migration-was-overcharged.md) | An ordinary migration was overcharged | `TestP9TheRulesChargeNoMoreThanRan` |
| [52](bug-052-migration-within-the-skew-of-its-claim.md) | A migration within the skew of its claim was billed at the claim's size | See the entry |
| [53](bug-053-a-late-stop-among-strays.md) | A late stop between two renews was not taken back | `TestP9AStandInChangesNothing` |
| [54](bug-054-across-the-upgrade-from-0.1.md) | Sandboxes that ran across the upgrade from 0.1 were billed wrongly | `TestP9WhatRunsAcrossAnUpgradeFromRelease01IsBilledFromTheLog` |
| [55](bug-055-host-in-a-dropped-cell.md) | A host enrolled in a dropped cell | `TestP7ADroppedCellRefusesNewHostsAndReturningDisks` |
| [56](bug-056-follower-misses-rows-of-0.1.md) | A follower was never given the rows of 0.1 | `TestP7AFollowerOfCommitsIsGivenTheRowsOfFormat2` |
| [57](bug-057-commit-numbers-repeat.md) | Commit numbers repeated after a restore | `TestP7AFollowerOfCommitsMissesNoRowAfterARestore` |
| [58](bug-058-bills-short-after-failover.md) | `bills` printed too little across a failover | `TestBillsFailsIfTheDatabaseGoesBackWhileItPrints` |
| [59](bug-059-from-and-a-dropped-claim.md) | With --from, a sandbox whose claim had expired was billed nothing, silently | `TestP9ASandboxWhoseBeginningWasDroppedIsUnresolved` |
| [60](bug-060-bills-over-left-out-windows.md) | `bills --to` passed over windows that were left out | `TestBillsRefusesARangeWithWindowsThatWereLeftOut` |
| [61](bug-061-billers-overtake-each-other.md) | Two billers overtook each other for ever | `TestTwoBillersCloseAWindowBehindABacklog` |
| [62](bug-062-full-store-waits-for-biller.md) | A full store and its biller waited for each other | `TestABillerThatCatchesUpLetsAFullCellFreeTheClosedWindows` |
| [63](bug-063-longest-name-late-stop.md) | A late stop for the longest name ended billing | `TestAStreamTakesTheLongestNamesAndRefusesLongerOnes` |
| [64](bug-064-restart-in-a-resealed-window.md) | A restart inside a resealed window always failed | `TestBillingGoesOnAfterARestartInsideAResealedWindow` |
| [65](bug-065-many-value-names.md) | Value names that never repeat held every bill | `TestAWindowWithHalfAMillionValueNamesClosesSoon` |
| [66](bug-066-wide-events-pass-memory.md) | Wide events took the biller past `--memory` | `TestAFrameOfWideEventsIsLimitedByWhatItDecodesTo` |
| [67](bug-067-a-reused-name-costs-more-with-age.md) | A name that is used again and again cost more as it aged (partly fixed) | `TestAnHourOfAReusedNameCostsTheSameAtAnyAge` |
| [68](bug-068-requests-with-no-retry.md) | Opening and pinning had no retry or time limit | `TestABillerStartsWhicheverReplyIsLost` |
| [69](bug-069-publication-stalls-by-tenant.md) | A publication of all tables stalled `--by-tenant` | `TestTenantsAreClosedUnderAPublicationOfAllTables` |
| [70](bug-070-client-encoding.md) | A role's `client_encoding` garbled names | `TestNamesAreSentAsUTF8WhateverTheRoleSays` |
| [71](bug-071-view-stops-upgrade.md) | A user's view stopped the upgrade of a SQLite file | `TestAUsersViewOnBillsOutlivesTheUpgradeOfAFile` |
| [72](bug-072-lost-parts-not-logged.md) | A failover that lost only parts logged no error | `TestP10ADatabaseThatLosesOnlyPartsIsReportedAndFollowed` |
| [73](bug-073-standby-dies-at-drop.md) | Dropping a cell ended a standby that had added it | `TestADroppedCellIsToldSoAndEndsNoBillerThatOnceAddedIt` |
| [74](bug-074-advice-that-skipped-events.md) | The advice after `read --to` skipped events | `TestGoingOnAsAReadAdvisesGivesEachEventOnce` |
| [75](bug-075-a-filter-that-did-not-parse.md) | A filter that did not parse was dropped | `TestAQueryThatWouldLoseAParameterIsRefused` |
| [76](bug-076-a-range-at-the-edge-of-retention.md) | A range at the edge of retention was read in part | `TestARangeOfTimesIsWholeOrExpiredWhereverRetentionEnds` |
| [77](bug-077-a-partial-export-was-put-in-place.md) | A partial export was put in place | `TestAFollowerThatIsStoppedShortOfItsEndFailsAndKeepsTheOldFile` |
| [78](bug-078-one-replicas-word-on-expiry.md) | One replica's word was taken for expiry | `TestWhatOneReplicaStillRetainsIsServed` |
| [79](bug-079-an-unsealed-loss-was-not-listed.md) | An unsealed window with only losses was not listed | `TestUnsealedWindowsWithOnlyLossesAreListed` |
| [80](bug-080-python-kept-to-an-empty-replica.md) | A Python `Cell` kept to an empty replica | `test_an_empty_replica_is_passed_over` |
| [81](bug-081-commands-against-a-0.1-cell.md) | The commands misread a cell of release 0.1 | Since removed or renamed |
| [82](bug-082-the-package-had-an-old-number.md) | The package had the number of the release before | `TestTheChangelogBeginsWithAVersionAboveEveryEarlierOne` |
| [83](bug-083-config-files-were-misread.md) | Config files were misread in silence | `TestFlagsComeFromLineVariableAndFile` |
| [84](bug-084-journal-landed-did-nothing.md) | `journal landed` did nothing, and exited 0 | `TestJournalLandedIsNoCommand` |
| [85](bug-085-revoked-keeps-connection.md) | A revoked operator kept its connection | `TestARevokedClientLosesEveryConnection` |
| [86](bug-086-revocation-silently-dropped.md) | A lost or damaged `crl.pem` let revoked certificates back in | `TestARevocationOutlastsItsFileAndItsProcess` |
| [87](bug-087-revoked-replica-still-trusted.md) | Clients went on trusting a revoked replica | `TestAClientLeavesAServerThatItNoLongerTrusts` |
| [88](bug-088-replica-acts-as-operator.md) | Any replica's certificate could act as an operator | `TestOnlyAMemberNamesACallerAndOnlyOnAForwardedRoute` |
| [89](bug-089-revoked-key-signed-again.md) | Signing an old request certified a revoked key | `TestARevokedKeyIsNeverSignedAgain` |
| [90](bug-090-password-in-error.md) | A password with a bare `/` was printed | `TestAPasswordIsNeitherPrintedNorAFileName` |
| [91](bug-091-rescue-example-loses-intact-disk.md) | The example program gave up an intact disk | `TestP6TheExampleProgramGivesUpOnlyTheEpochWhoseDiskIsDestroyed` |
| [92](bug-092-rescuer-acts-on-a-host-that-is-up.md) | The rescuer acted on hosts that were up | `TestAHostThatIsTurnedAwayIsUpAndSaysWhy` |
| [93](bug-093-rescuer-hangs-on-a-disk.md) | A disk that hung kept a turn of the rescuer's | `TestADiskThatHangsCostsTheRescuerOneTimeout` |
| [94](bug-094-a-stale-replica-silenced-alerts.md) | One stale replica silenced the alerts for a dead biller | `TestADeadBillerRaisesItsAlertsThoughOneReplicaIsStale` |
| [95](bug-095-archiver-restarts-unnoticed.md) | No alert for an archiver that restarted through an outage | `TestAnArchiverThatStartsInAnOutageWaitsAndSaysSo` |
| [96](bug-096-first-window-unwatched.md) | A new database that could not take its first window looked healthy | `TestANewDatabaseThatCannotTakeItsFirstWindowIsNotHealthy` |
| [97](bug-097-a-hold-keeps-every-tenant.md) | A host with a hold was said to keep one tenant waiting | `TestAHostWithAHoldIsNotSaidToKeepOnlyItsOwnTenantsWaiting` |
| [98](bug-098-wrong-remedies.md) | Remedies that did not work | `TestEveryCommandThatStatusGivesToConfirmARecoveryRuns` |
| [99](bug-099-false-alarms-on-the-pages.md) | False alarms on the pages | `TestADroppedCellThatIsShutDownHoldsNothingAfterTheBillerRestarts` |
| [100](bug-100-bills-lost-after-failed-sync.md) | A failed sync lost later windows in a power cut | `TestABillerWritesTheLogAgainBeforeItAddsToIt` |
| [101](bug-101-a-failed-read-gives-up-events.md) | Events were given up for reads that failed once | `TestP1EventsThatCouldNotBeReadAreKeptAndLandOnceTheyCan` |
| [102](bug-102-a-failed-read-wipes-a-replica.md) | A failed read made a replica delete its log | `TestP3ReadsThatFailAtAStartLoseNoEntry` |
| [103](bug-103-a-failed-read-blanks-the-mark.md) | A failed read of the mark was written back as zeros | `TestP1AStartWhoseReadsFailChangesNothingThatItCouldNotRead` |
| [104](bug-104-ids-lost-to-a-failed-call.md) | A failed sync or read lost ids | `TestP1ASyncOfTheIDsThatFailedIsNotDoneByTheNext` |
| [105](bug-105-an-export-lost-in-a-power-cut.md) | A power cut brought an older export back | `TestAnExportSucceedsOnlyOnceItsNameIsSynced` |
| [106](bug-106-renewal-breaks-the-pair.md) | A renewal that failed broke the old pair | `TestARenewalThatFailsLeavesTheOldPair` |
| [107](bug-107-ping-and-a-hung-disk.md) | `TestPingNoticesAHungDisk` failed now and then | `TestPingNoticesAHungDisk` |
| [108](bug-108-the-agent-took-65-mib.md) | The agent took 65 MiB | `TestAVeryLargeAppendWaitsForACompaction` |
| [109](bug-109-copy-enrols-late.md) | A test looked before a copy had enrolled | `TestP1ACopyComparesWhatItSharesWithTheLog` |
| [110](bug-110-ids-unchecked.md) | The simulation made no retry that could fail | See the entry |
| [110](bug-110-times-unchecked.md) | The simulation did not hold times to the truth | `TestP9` |
| [111](bug-111-seeds-that-misdated.md) | Fresh seeds with the biller failed | `TestP9` |
| [120](bug-120-confirmed-with-a-host-forgotten.md) | A recovery was confirmed though the bills named a forgotten host | `TestP6ARecoveryIsNotConfirmedWhileTheBillsNameAHostThatItForgot` |
| [121](bug-121-names-given-up.md) | The biller gave up on a window's names after ten seconds | `TestACellThatWasAwayAfterACloseIsAskedForTheNamesAgain` |
| [122](bug-122-archive-shows-the-unbilled-version.md) | Queries of the archive found a version of a window that was never billed | `TestQueriesOfTheArchiveFindTheVersionOfAWindowThatWasBilled` |
| [123](bug-123-bills-with-a-long-tenant.md) | The bills were refused for a held tenant with a long name | `TestBillsCanHoldATenantWithTheLongestName` |
| [124](bug-124-damage-on-the-only-survivor.md) | Damage on the only survivor blocked reads (partly fixed) | `TestP1ASurvivorGoesBackToBeforeDamageThatIsAwaited` |
| [125](bug-125-a-destroyed-cell-cannot-be-dropped.md) | A cell that was destroyed with no archive could not be dropped | `TestDroppingACellThatWasDestroyed` |
| [126](bug-126-an-abandoned-life-served-again.md) | An abandoned life served again | `TestP4AnAbandonedLifeNeverServesAgain` |
| [127](bug-127-anothers-advertised-address.md) | A replica with another's `--advertise` had the healthy one dropped | `TestAReplicaThatAdvertisesAnothersAddressDisturbsNobody` |
| [128](bug-128-tracker-times-shifted-twice.md) | A tracker's true times were corrected again | `TestATrackerBillsWhatRanThroughHardStarts` |
| [129](bug-129-stop-in-flight.md) | A stop that was in flight at a tracker's start was undone | `TestATrackerTakesUpAHistory` |
| [130](bug-130-refused-meter-billed.md) | A refused meter was billed at the next start | `TestATrackerTakesUpAHistory` |
| [131](bug-131-long-history.md) | A Python tracker could not start with a long history | `TestATrackerTakesUpAHistory` |
| [132](bug-132-a-hold-of-a-lost-spell.md) | A hold of a lost spell landed in the future | `TestP9AHoldOfALostSpellIsNotTakenForAnothers` |
| [133](bug-133-a-clock-from-before-enrolment.md) | A clock from before enrolment was forgotten | `TestP9ATimeFromBeforeEnrolmentKeepsItsClock` |
| [134](bug-134-unresolved-with-no-tenant.md) | `bills --unresolved --tenant` hid an entry with no tenant | `TestAnUnresolvedEntryWithNoTenantIsPrintedForEveryTenant` |
| [135](bug-135-unresolved-before-first-scrape.md) | `PlimsollBillUnresolved` missed a window that closed before the first scrape | `TestWhatWasLeftUnresolvedShowsAtTheFirstScrape` |
| [136](bug-136-mixture-after-another-client.md) | A backup mixed with a log passed once another client had opened it | `TestAMixtureIsRefusedAfterAnotherClientHasEmptiedItsLog` |
| [137](bug-137-time-limit-never-falls.md) | The limit on a request to the database never fell | `TestTimeoutsThatHavePassedDoNotLengthenTheNext` |
| [138](bug-138-resealed-window-with-no-row.md) | A resealed window with no row had the database refused | `TestAResealedWindowWithEventsAndNoRowIsNoContradiction` |
| [139](bug-139-drop-never-logged.md) | `dropped a cell` could go unlogged | `TestADropIsLoggedEvenIfItsCommitIsNotHeardOf` |
| [140](bug-140-a-copy-keeps-failed-reads.md) | `adopt --out-of-use` kept zeros for reads that failed once | See the entry |
| [141](bug-141-shifted-past-the-true-time.md) | A spell was shifted past its true time | `TestP9StampsBelowTheFloorAreShiftedNoFurtherThanTheirTrueTimes` |
| [142](bug-142-slow-boot-new-start.md) | After a slow boot, a new start was taken for one from before the outage | `TestATrackerBillsWhatRanThroughHardStarts` |
| [143](bug-143-a-very-slow-clocks-time-was-refused.md) | A time from a very slow clock was refused | `TestP9ATimeOfAVerySlowClockIsNotTooLate` |
| [144](bug-144-a-small-step-back.md) | A small step back lost a whole run | `TestP9ASmallStepBackPutsNoEventBeforeItsSandboxsPrevious` |
| [145](bug-145-a-time-taken-for-an-old-clocks.md) | A caller's time was taken for an old clock's | `TestP9ATimeWithinTheSkewOfThePresentClockIsNotTakenForAnEarlierOnes` |
| [146](bug-146-a-current-biller-was-behind.md) | A current biller was listed as up to 5 s behind | `TestACellIsToldOfEachCloseAtOnce` |
| [147](bug-147-a-given-up-recovery-stranded-hosts.md) | A recovery that was given up stranded its hosts | `TestP1ReplicasThatReturnDuringARecoveryWaitForIt` |
| [148](bug-148-a-mixed-cell.md) | A replica of 0.2 panicked in a mixed cell | `TestAMixedCellIsRefusedByItsVersions` |
| [149](bug-149-tracker-guessed-at-its-history.md) | A tracker acted on guesses about its history | `TestATrackerBillsWhatRanThroughHardStarts` |
| [150](bug-150-a-small-step-corrected-right-times.md) | A small step corrected right times | `TestP9ASmallStepOfAnUncheckedClockCorrectsNoLaterTime` |
| [151](bug-151-a-boot-that-dated-nothing.md) | A boot that dated nothing moved an earlier one | `TestP9ABootThatDatedNothingMovesNoEarlierOne` |
| [152](bug-152-a-duplicate-of-141.md) | A duplicate of bug 141 | See the entry |
| [153](bug-153-shifted-with-a-misled-cell.md) | Right times were shifted with those of a misled cell | `TestP9ARightTimeIsNotShiftedWithThoseOfAMisledCell` |
| [154](bug-154-two-copies-date-a-lost-boot.md) | Two copies of a journal date one lost boot differently | `TestP9TwoCopiesDateALostBootAlike` |
| [155](bug-155-a-retry-gave-the-moved-time.md) | After a power cut, a retry gave the time that its event was moved to | `TestP1ARetryOfAShiftedEventGivesTheFirstResultAfterAPowerCut` |
| [156](bug-156-a-fast-clocks-retry.md) | A retry that a fast clock had dated was saved twice | `TestP1ARetryThatAWrongClockHasDatedIsJudgedByItsTrueTime` |
| [157](bug-157-a-shifted-stamp-billed-again.md) | A stamp that a copy had shifted was billed again | `TestP7WithoutTheBillsAStampThatACopyShiftedIsNotBilledAgain` |
| [158](bug-158-a-hung-archive-looked-ready.md) | An archive volume that hung looked ready | `TestAVolumeThatHangsIsNotReadyAndALongUploadIs` |
| [159](bug-159-declared-lost-after-a-pause.md) | A running host was declared lost after the replicas were paused | `TestALeadersOwnPauseMakesNoHostLost` |
| [160](bug-160-replaced-journal-no-renews.md) | A tracker on a replaced journal made no renews before an unsaved change | `TestATrackerTakesUpAHistory` |
| [161](bug-161-restored-journal-reaps.md) | A tracker on a restored journal reaped sandboxes at the time of the backup | `TestABackupsListIsBehindUntilItHasRecalledItsOriginal` |
| [162](bug-162-new-journal-bills-outage.md) | A tracker on a new journal billed its machine's outage | `TestATrackerTakesUpAHistory` |
| [163](bug-163-old-reap-refused.md) | A tracker's last reap was refused for its age | `TestABackfillTakesNoOldEventThatCouldBeBilledTwice` |
| [164](bug-164-a-holds-token-has-no-age.md) | A hold's token skipped the check of age | `TestP1AHoldsTokenLetsNoForgottenIDThrough` |
| [165](bug-165-no-room-to-carry.md) | A full disk could not carry its backlog to a new epoch | `TestP1ABacklogThatFillsTheDiskLandsUnderANewEpoch` |
| [166](bug-166-a-dropped-sandboxs-stop.md) | An undated stop of a dropped sandbox was billed across a reboot | `TestP9AStopWithNoTimeIsDatedAtTheRebootThoughTheListHasDroppedItsSandbox` |
| [167](bug-167-list-mixed-two-clocks.md) | The list mixed two clocks after an unchecked boot | `TestATrackerBillsWhatRanThroughHardStarts` |
| [168](bug-168-a-restore-left-a-gap-in-the-archive.md) | A restore left a gap in the archive's windows | `TestARestoredCellHasTheWindowsThatTheArchiveStillLacks` |
| [169](bug-169-corrected-while-cut-off.md) | A tracker renewed from a clock that had since been corrected | `TestATrackerBillsWhatRanThroughHardStarts` |
| [170](bug-170-late-wake-old-size.md) | A late wake was charged at the old size | `TestATrackerTakesUpAHistory` |
| [171](bug-171-a-replay-ended-a-later-run.md) | A replay let a late stop end a later run | `TestP9AStopFromBeforeARebootEndsNoLaterRunWhenItIsReplayed` |
| [172](bug-172-a-failed-sync-lost-a-spell.md) | A sandbox was ended by the reboot before it began | `TestP9AClaimWhoseSyncFailedIsNotEndedByTheRebootBeforeIt` |
| [173](bug-173-a-stray-spell-spoilt-a-shift.md) | A stray spell made an exact shift a guess | `TestP9AStraySpellMovesNoSpellOfThisBoot` |
| [174](bug-174-unsaved-stop-by-a-wrong-clock.md) | An unsaved stop that a wrong clock dated got too many renews or none | `TestATrackerBillsWhatRanThroughHardStarts` |
| [175](bug-175-tally-exits-on-expiry.md) | `tally` exited if its certificate expired before its first read | `TestABillerWhoseCertificateExpiresBeforeItsFirstReadWaitsForTheRenewal` |
| [176](bug-176-a-stale-list-after-a-full-disk.md) | After a full disk, a restart listed stopped sandboxes | `TestP9TheListOutlastsAFullDisk` |
| [177](bug-177-old-damage-refuses-new-retries.md) | Old damage and a later power cut refused the newest retries | `TestAPowerCutLongAfterDamageShortensNoHorizon` |
| [178](bug-178-a-wrong-clock-that-returned.md) | A tracker took a wrong clock's return for the right time | `TestP9AWrongClockThatReturnsDatesNoChange` |
| [179](bug-179-the-sent-time-was-lost.md) | An event that was corrected and then moved lost the time that was sent | `TestP9AnEventThatIsCorrectedAndThenMovedKeepsTheTimeThatWasSent` |
| [180](bug-180-from-hides-a-dropped-claim.md) | With --from, a later event hid that a claim had been dropped | `TestP9ASandboxWhoseBeginningWasDroppedIsUnresolved` |
| [181](bug-181-windows-before-the-first-checkpoint-of-0.2.md) | Windows that 0.2 closed before its first checkpoint were never revised | `TestP9WindowsThatRelease02ClosedBeforeItsFirstCheckpointAreRevised` |
| [182](bug-182-a-restore-moves-the-upgrades-adjustments.md) | A restore from before the upgrade moved its adjustments to another row | `TestP9AFollowerIsToldOfARestoreFromBeforeAnUpgrade` |
| [183](bug-183-a-restart-rebuilt-from-a-shorter-log.md) | A restart after the upgrade from 0.1 rebuilt from a shorter log | `TestP9WhatAnUpgradeHasReadOutlastsAKillAndRetention` |
| [184](bug-184-a-restart-ended-a-running-sandbox.md) | A restart of the agent ended a sandbox that was running | `TestP10` |
| [185](bug-185-retention-stopped-on-full-disks.md) | Retention's clock stopped when every disk was full | `TestRetentionGoesByTheReplicasClockOnlyWhileItsDiskIsFull` |
| [186](bug-186-vouching-for-a-lost-log.md) | `cell vouch` took a replica that had lost its log | `TestP7NobodyCanVouchForAReplicaThatHasLostItsLog` |
| [187](bug-187-the-base-lost-its-term.md) | The log's base could lose its term | `TestTheBaseHasItsTermWhileRetentionRuns` |
| [188](bug-188-a-vouch-waited-for-a-full-peer.md) | `cell vouch` did nothing while a full or hung peer answered | `TestAVouchDoesNotWaitForAPeerThatCannotWrite` |
| [189](bug-189-a-time-just-ahead-of-a-slow-clock.md) | A stop just ahead of a slow wall clock was placed before its own claim | `TestP9ATimeJustAheadOfASlowClockGoesByItsSandboxsLife` |
| [190](bug-190-raft-under-anothers-address.md) | A replica's certificate could speak Raft under a member's address | `TestAReplicasCertificateForAnotherAddressSpeaksForNobody` |
| [191](bug-191-dated-retry-of-a-stamp.md) | A dated retry of a stamped event landed twice | `TestP1ARetrySavedWhileCutOffMayGiveATimeThatItsFirstTryLacked` |
| [192](bug-192-a-step-back-between-two-sizes.md) | A small step back between two resizes billed the rest of the run at the wrong size | `TestP9ASmallStepBackPutsNoSizeBeforeTheLast` |
| [193](bug-193-duplicate-claim-is-not-listed.md) | A claim that was sent again to a new journal was not listed | `TestP9AClaimThatIsADuplicateOfARecalledOneIsListed` |
| [194](bug-194-raised-retain-hides-lost-ids.md) | After `--retain` was raised, a retry whose first try had left the log was saved | `TestP1ARetryIsRefusedIfTheLogBeginsAfterItsFirstTry` |
| [195](bug-195-retry-after-an-adoption.md) | A connected journal never learnt the ids of a disk that was adopted later | `TestP1AConnectedJournalLearnsTheIDsOfADiskThatIsAdopted` |
| [196](bug-196-scattered-retries-land-twice.md) | Beyond 4,096 stretches of saved retries, the rest landed again | `TestP1NoneOfManyScatteredRepeatsLandsTwice` |
| [197](bug-197-local-ids-swallow-a-new-event.md) | With local ids, a new meter was taken for the retry of one like it | `TestP1WithLocalIDsMetersThatAreAlikeAreToldApart` |
| [198](bug-198-a-step-back-revived-a-sandbox.md) | After a small step back, a restart revived a sandbox that a reboot had ended | `TestP9ASmallStepBackRevivesNothingAtARestart` |
| [199](bug-199-a-given-up-recovery-led-on.md) | The survivor of a recovery that was done again led on | `TestP1TheSurvivorOfARecoveryThatWasDoneAgainLeadsNoMore` |
| [200](bug-200-going-back-forgot-hosts.md) | A recovery that went back before damage forgot hosts (partly fixed) | `TestP1ALifeThatWentBackKeepsTheIntactEventsOfAWipedHost` |
| [201](bug-201-late-watermark-forks-hosts.md) | A late `--watermark` sent uncopied hosts to new epochs | `TestP1AWatermarkThatIsTooHighChangesNoEpochOrSeq` |
| [202](bug-202-new-epoch-moves-held-events.md) | A new epoch after a recovery moved held events | `TestP5ANewEpochForTheSeqsSakeMovesNoHeldEvent` |
| [203](bug-203-lost-id-and-repeated-time.md) | A retry landed twice after damage took its id | `TestP1ARetryIsKnownThoughDamageTookItsIDAndTheClockShowsItsTimeAgain` |
| [204](bug-204-lost-id-dated-by-a-wrong-clock.md) | A lost id that a wrong clock had dated let a retry through | `TestP1AnIDThatAWrongClockDatedAndDamageTookLetsNoRetryThrough` |
| [205](bug-205-damaged-original-gives-up-its-run.md) | A damaged original gave up the rest of its run | `TestP1ADamagedOriginalThatReturnsAfterTheLogHasExpiredLandsTheRestOfItsRun` |
| [206](bug-206-epoch-asked-for-twice.md) | An epoch that was asked for twice held the watermark | `TestP8AnEpochThatAJournalAskedForTwiceHoldsNothingBack` |
| [207](bug-207-retry-to-a-connected-copy.md) | A retry landed twice from two connected copies | `TestP1ARetryThatGoesToAnotherConnectedCopyIsADuplicate` |
| [208](bug-208-a-boot-before-enrolment.md) | A wrong clock of a boot before enrolment was taken for right | `TestP9AClockFromABootBeforeEnrolmentIsNotTakenForRight` |
| [209](bug-209-one-boots-spells-drifted-apart.md) | Two spells of one lost boot were shifted apart at the floor | `TestP9TwoSpellsOfALostBootKeepTheirDistanceAtTheFloor` |
| [210](bug-210-an-earlier-lifes-names-counted-as-billed.md) | Held tenants' events from an earlier life counted as billed | `TestP7AnEarlierLifesNamesAreKeptWithTheTenantsThatWereHeld` |
| [211](bug-211-a-replay-lost-its-entries.md) | An unresolved entry that only a replay found was lost | `TestP9RenewsThatAreDroppedBeforeAReplayAreUnresolved` |
| [212](bug-212-advice-drops-from.md) | The advice after `read --from` dropped that flag | `TestGoingOnAsAReadAdvisesGivesNothingFromBeforeItsRange` |
| [213](bug-213-ca-without-its-list.md) | A CA that had lost `crl.pem` issued directories with no revocations | `TestACAWhoseListIsLostOrOldStillHandsOutEveryRevocation` |
| [214](bug-214-new-ca-signs-key-revoked-by-0.2.md) | A CA that replaced one of 0.2 signed a revoked key | `TestACAThatReplacesOneOfTheSecondReleaseSignsNoRevokedKey` |
| [215](bug-215-parallel-signing-fails.md) | Requests that were signed side by side failed | `TestCommandsOnOneCARunSideBySide` |
| [216](bug-216-scattered-retries-freeze-the-cell.md) | One host's scattered retries froze the leader's intake | `TestP8ScatteredRepeatsTakeNoQuadraticWork` |
| [217](bug-217-a-change-before-the-boot.md) | A tracker took unsaved changes from before a reboot for this boot's | `TestP9AChangeBetweenTheJournalsEndAndTheRebootIsFromBeforeTheBoot` |
| [218](bug-218-first-no-dropped-the-absence.md) | A restarted tracker dropped its absence if Alive first said no | `TestATrackerBillsItsAbsences` |
| [219](bug-219-crowded-catch-up-was-lost.md) | A tracker that was killed as it caught up lost the absence of dropped sandboxes | `TestATrackerBillsItsAbsences` |
| [220](bug-220-slow-boot-against-the-order.md) | After a slow boot, a change was dated after the next one | `TestATrackerKeepsItsHistoryInOrderThroughASlowBoot` |
| [221](bug-221-retire-promise-on-old-cell.md) | `host retire` promised a wait that a cell of 0.2 did not keep | Since removed or renamed |
| [222](bug-222-a-late-reading-pulled-the-kept-time.md) | A late reading of the cell clock pulled a host's kept time back | `TestP9ALateReadingOfTheCellClockMovesNoKeptTime` |
| [223](bug-223-waiting-change-aged-out.md) | A change that outwaited --max-late in a live tracker was dropped | `TestAChangeThatGrowsTooOldInTheQueueTakesEffect` |
| [224](bug-224-crowded-reboot-billed-the-outage.md) | With a full list, a tracker billed a reboot's outage | `TestATrackerTakesUpAHistory` |
| [225](bug-225-repeat-whose-id-expired.md) | A retry that was saved while cut off landed twice once its own id had expired | `TestP1ARepeatIsFoundThoughItsOwnIDHasExpired` |
| [226](bug-226-a-boot-partly-at-the-floor.md) | A lost boot was billed partly at the floor, and partly by its clock | `TestP9ALostBootThatRisesIntoTheFloorsReachKeepsItsDurations` |
| [227](bug-227-added-cell-shown-as-dropped.md) | The fleet page could show a silent, added cell as dropped | `TestASilentCellIsShownAsDroppedOnlyIfItCanBeNoOther` |
| [228](bug-228-output-without-directory-sync.md) | `read --output` failed on a file system that syncs no directory | `TestAnExportSucceedsOnAFileSystemThatSyncsNoDirectory` |
| [229](bug-229-revoked-during-a-replacement.md) | A key that the old CA revoked during a replacement was signed by the new one | `TestARevocationDuringAReplacementHoldsOnBothCAs` |
| [230](bug-230-slow-look-at-a-member.md) | A member's forwarded request failed if the leader was slow to reach it | `TestAMemberThatIsSlowToReachIsServedAtItsFirstRequest` |
| [231](bug-231-retire-guessed-during-a-reconnect.md) | `host retire` guessed while one of two machines reconnected | `TestP6NeitherOfTwoMachinesIsRetiredWhileOneReconnects` |
| [232](bug-232-a-stop-before-its-claim.md) | A stop just ahead of a slow clock still went before its own claim | `TestP9AStopJustAheadOfASlowClockIsNotPlacedBeforeItsClaim` |
| [233](bug-233-tracker-killed-in-its-start.md) | A tracker that was killed during its start left the next one short | `TestATrackerBillsItsAbsences` |
| [234](bug-234-a-full-cell-restarted.md) | A cell that restarted with every disk full freed nothing | `TestACellThatRestartsWithEveryDiskFullFreesWhatNoEntryPins` |
| [235](bug-235-a-correction-repeated-the-bills.md) | Correcting a recovery with large bills did not fit a frame | `TestRaisingARecoverysWatermarkTakesASmallEntryWhateverTheBills` |
| [236](bug-236-a-forgotten-host-behind-an-absent-one.md) | The bills could not show a forgotten host while another was away or lost | `TestP6TheBillsShowAForgottenHostWhileAnotherIsAwayOrLost` |
| [237](bug-237-handshakes-under-a-cpu-limit.md) | Handshakes could take every processor of a replica with a CPU limit | `TestHandshakesLeaveProcessorsFreeUnderACPULimit` |
| [238](bug-238-partly-billed-events-were-owed.md) | A lost host that returned owed events that were billed for some tenants | `TestP6ALostEpochOwesNothingForWindowsThatWerePartlyBilled` |
| [239](bug-239-a-summary-that-was-never-read.md) | An upgrade adjusted by a summary that release 0.2 never read | `TestP9ASummaryThatRelease02NeverReadChangesNoBill` |
| [240](bug-240-time-ahead-refused-after-damage.md) | After damage took an id, a time that was ahead was refused | `TestATimeAheadIsMovedAfterDamageTookAnID` |
| [241](bug-241-shift-delays-a-future-time.md) | The shift of a fast clock moved an event later | `TestP9AFastClocksShiftNeverDelaysATimeThatWasTooFarAhead` |
| [242](bug-242-a-slow-store-moved-healthy-hosts.md) | A slow store made grants move the events of healthy hosts | `TestP10TheFrontierWaitsForABacklogThatASlowStoreHasCaused` |
| [243](bug-243-adopter-counted-as-its-host.md) | An adopter's hello counted as its dead host being up | `TestOnlyAnAgentThatWaitsForItsWelcomeShowsItsHostUp` |
| [244](bug-244-slow-start-used-up-the-retry-wait.md) | A slow start used up the wait for retries | `TestASlowStartLeavesTheWholeWaitForRetries` |
| [245](bug-245-adoption-during-a-recall.md) | A journal that was reading its host's ids missed an adoption that ended meanwhile | `TestP1AJournalLearnsTheIDsOfADiskThatIsAdoptedJustAfterItsReading` |
| [246](bug-246-terms-through-an-old-host.md) | An old host's renew undid a move's new size | `TestP9TheRulesChargeNoMoreThanRan` |
| [247](bug-247-a-survivor-with-no-log.md) | An emptied replica in the middle of its copy was taken for a survivor | `TestP1AnEmptiedReplicaIsNoSurvivorUntilItHasCopiedTheLog` |
| [248](bug-248-local-ids-are-shipped.md) | Readers got some ids in spite of `--local-ids` | `TestAFineClockThatShowsAWholeMillisecondShipsNoID` |
| [249](bug-249-a-repeated-start-was-listed.md) | A start that was given again to a replaced journal listed an ended sandbox | `TestP9ADuplicateListsNoSandboxThatARecalledStopHasEnded` |
| [250](bug-250-a-crowd-misses-its-wake.md) | With a full list, a tracker killed between a reboot's reaps and wakes left its absence billed | `TestADroppedSandboxIsWokenThoughATrackerDiedBetweenARebootsReapsAndWakes` |
| [251](bug-251-readings-from-before-a-pause.md) | Readings from before a pause proved a time | `TestP9ReadingsFromBeforeAPauseProveNoTime` |
| [252](bug-252-given-up-later-recovery-leads.md) | The survivor of a later recovery that was given up led beside the confirmed life | `TestP1AConfirmedLifeWinsOverALaterRecoveryThatIsNot` |
| [253](bug-253-a-step-back-still-lost-a-run.md) | A small step back still lost a whole run | `TestP9ATakeFollowsItsStopThroughASmallStepBackAndARestart` |
| [254](bug-254-first-try-left-the-log-in-minutes.md) | A retry was saved again if its first try left the log within minutes | `TestP1ARetryIsRefusedIfItsFirstTryLeftTheLogWithinMinutes` |
| [255](bug-255-slow-stamp-shifted-to-the-floor.md) | A copy took a slow clock for right | `TestP9ASlowStampThatACopyShiftedToTheFloorIsNotTakenForRight` |
| [256](bug-256-wrong-clock-after-a-failed-sync.md) | A wrong clock was forgotten after a failed sync | `TestP9AWrongClockThatIsSeenAfterAFailedSyncIsKnownAfterARestart` |
| [257](bug-257-spell-lost-to-a-full-disk.md) | A full disk lost a spell, and its stamps were not shifted | `TestP9AStampOfASpellThatAFullDiskCouldNotRecordIsShifted` |
| [258](bug-258-right-clock-on-record-as-wrong.md) | A misled cell left a right clock on record as wrong | `TestP9ARightClockThatAMisledCellFoundWrongDatesNoLaterEvent` |
| [259](bug-259-unstored-ids-were-never-read-again.md) | Ids that a reading could not store were never read again | `TestP1IDsThatARecallCouldNotStoreAreReadAgain` |
| [260](bug-260-recovery-replied-before-saved.md) | `cell recover` exited 0 before the new life was saved | `TestARecoveryIsSavedBeforeItsReply` |
| [261](bug-261-damaged-take-is-not-listed.md) | The list lacked a sandbox whose take was damaged, and did not say so | See the entry |
| [262](bug-262-a-restart-forgets-a-renewed-claim.md) | After a restart, a stop just ahead of a slow clock went before its claim | `TestP9AnEventJustAheadOfASlowBootsClockFollowsThoseOfItsBoot` |
| [263](bug-263-delayed-registration.md) | A delayed registration moves a reader's cursor back | `TestADelayedRegistrationDoesNotUndoALaterOne` |
| [264](bug-264-abandoned-epochs-after-read-errors.md) | A moment of read errors left epochs that held the watermark (a limit) | See the entry |
| [265](bug-265-a-new-epoch-forgot-the-meeting.md) | A new epoch forgot that its journal had met the recovered cell | `TestP1ANewEpochKnowsWhichEventsAreTooNewToHaveBeenBilled` |
| [266](bug-266-reused-id-is-dropped.md) | An id that was used again with another time was dropped | `TestP1AnIDThatIsUsedAgainWithAnotherTimeIsNoRetry` |
| [267](bug-267-coarse-event-with-no-meter.md) | With local ids, an event with no meter was taken for the retry of one like it | `TestP1WithLocalIDsEventsWithNoMeterThatAreAlikeAreToldApart` |
| [268](bug-268-a-meeting-outlived-the-earlier-life.md) | Events that the earlier life billed during a recovery were billed again | `TestP7WhatAnEarlierLifeLandedAfterTheMeetingIsInDoubt` |
| [269](bug-269-a-late-stop-kept-its-renews.md) | A stop that a tracker heard of late was billed up to the renews that overtook it | `TestATrackerTakesBackTheRenewsThatOvertookAStop` |
| [270](bug-270-a-repeated-loss-started-later.md) | A loss that was declared again in a recovery started later than the first | `TestP6ALossInARecoveryStartsAtTheBoundThatTheSurvivorKnew` |
| [271](bug-271-a-thawed-machine-still-looks-connected.md) | The simulation took a machine that had just thawed for connected | See the entry |
| [272](bug-272-a-gap-in-the-record-billed-twice.md) | A second recovery took a record with a gap for the whole bills | `TestP7ARecordWithAGapBillsNothingTwice` |
| [273](bug-273-adopted-clone-retires-original.md) | Adopting a clone retired its healthy original | `TestP6AdoptingACopyLeavesItsConnectedOriginalAlone` |
| [274](bug-274-a-loss-and-a-wide-skew.md) | With a wide `--max-skew`, a loss missed a window | `TestP6ALossReachesAsFarAheadAsItsHostCouldDate` |
| [275](bug-275-a-long-grace.md) | With a long `--grace`, a new host was called unreachable | `TestP8ANewHostIsHealthyThroughItsGrace` |
| [276](bug-276-restore-in-place-lands-twice.md) | A backup that was restored over a journal landed its newer segments again | `TestP1ABackupThatIsRestoredOverNewerSegmentsLandsNoneOfThemAgain` |
| [277](bug-277-python-lookup-too-large.md) | A Python tracker could not start on a history with long labels that are not ASCII | Since removed or renamed |
| [278](bug-278-other-time-after-power-cut.md) | After a power cut, an id with another time was a duplicate | `TestP1AnotherTimeIsAConflictAfterAPowerCutWhateverSharedItsCommit` |
| [279](bug-279-one-no-dropped-an-outage.md) | In an outage of the journal, one no from Alive dropped time that ran | `TestANoFromAliveInAnOutageCostsOnlyItsOwnTime` |
| [280](bug-280-an-earlier-epoch-landed-last.md) | After a recovery, an epoch that was declared lost again landed after its journal's later events | `TestP2AnEarlierEpochIsCarriedInFrontOfNewerEvents` |
| [281](bug-281-a-deleted-epoch-left-no-loss.md) | A journal forgot an epoch whose segments it had deleted, so a recovery lost it with no loss | `TestP1AnEpochWhoseSegmentsAreGoneStillOwesItsEvents` |
| [282](bug-282-retire-follows-the-journal.md) | `host retire --epoch` exited 0 before the journal had landed | `TestP6ARetirementFollowsAJournalToItsNewEpoch` |
| [283](bug-283-a-released-grant-came-back.md) | A released grant came back for a whole idle time after a restart | `TestAGrantWhoseReleaseWasLostDoesNotWaitToBeIdleAgain` |
| [284](bug-284-a-late-wake-after-a-restart.md) | A restart between a late stop and a late wake left the old size | `TestATrackerTakesBackTheRenewsThatOvertookAStop` |
| [285](bug-285-a-lone-voter-blocked-by-damage.md) | A lone voter with damage after its checkpoint could neither lead nor be recovered | `TestP1ASurvivorThatDiesAsItGoesBackSalvagesAllTheSame` |
| [286](bug-286-a-time-ahead-of-a-fast-clock.md) | A time that was ahead of a fast, unchecked clock was taken for true | `TestP9ATimeAheadOfAFastUncheckedClockIsBilledAtItsAppend` |
| [287](bug-287-a-late-take-under-a-slow-boot.md) | A late take listed a stopped sandbox under a slow boot | `TestP9ALateTakeListsNoStoppedSandboxUnderASlowBoot` |
| [288](bug-288-five-quick-reboots.md) | Five quick reboots lost the first, and its outage was billed | `TestP9ASandboxEndsAtTheFirstOfManyQuickReboots` |
| [289](bug-289-a-quadratic-view.md) | In SQLite, plain queries of `bills` hung | `TestTheViewFindsEachLinesTenantByName` |
| [290](bug-290-a-restore-across-a-recovery-moves-rows.md) | After a restore from before a recovery, a follower charged events twice | `TestP7AFollowerIsToldOfRowsThatARestoreAcrossARecoveryChanges` |
| [291](bug-291-a-renew-before-its-claim-after-a-slow-boot.md) | After a slow boot, a renew just ahead of the clock went before its claim | `TestP9AnEventJustAheadOfASlowBootsClockFollowsThoseOfItsBoot` |
| [292](bug-292-a-moved-stop-billed-to-the-return.md) | A stop that was moved down to a fast clock was billed up to the host's return | `TestP9ATimeAheadOfAFastUncheckedClockIsBilledAtItsAppend` |
| [293](bug-293-a-split-batch-forgot-its-reading.md) | A batch that was split lost how far its journal had read the host's ids | `TestP1EachPartOfASplitBatchSaysWhatItsJournalHasRead` |
| [294](bug-294-a-follower-before-the-upgrade.md) | A follower of a database of 0.1.0 got every row at each poll | `TestP7AFollowerGetsEachRowOfFormat2Once` |
| [295](bug-295-a-lease-that-nobody-could-renew.md) | A fence sealed a busy host whose agent had been down | `TestP6AFenceIfIdleWaitsForARenewThatTheAgentCouldNotTake` |
| [296](bug-296-repeated-start-of-a-dead-sandbox.md) | A repeated start listed a dead sandbox at its claim's time | `TestP9ADuplicateListsItsSandboxAsTheLastRecalledEventLeftIt` |
| [297](bug-297-a-long-lease-was-never-renewed.md) | A tracker never renewed if a third of its lease was longer than `--max-late` | `TestASandboxIsRenewedThoughAThirdOfItsLeaseIsPastMaxLate` |
| [298](bug-298-an-adoption-sealed-the-copy.md) | Adopting an original sealed the copy that ran in its place | `TestP6AdoptingAnOriginalLeavesItsRunningCopyAlone` |
| [299](bug-299-alike-events-freeze-a-recall.md) | Events that are alike froze a replaced journal | `TestP8EventsThatAreAlikeTakeNoQuadraticWork` |
| [300](bug-300-a-copy-took-a-forgotten-epoch.md) | A copy took a forgotten epoch from its original | `TestP8AnOriginalOwnsAnEpochThatItsCopyHasRecreated` |
| [301](bug-301-backfill-refuses-stop-with-no-id.md) | A backfill refused an old stop that had no id | `TestABackfillTakesAnOldStopThatHasNoID` |
| [302](bug-302-an-adopter-records-no-clock.md) | The simulation credited a journal with an adopter's looks at the clock | `TestP9AnAdoptersLooksSayWhenTheClockStepped` |
| [303](bug-303-a-clock-checked-after-a-failed-sync.md) | A clock that was checked after a failed sync was unchecked again after a reboot | `TestP9AClockThatIsCheckedAfterAFailedSyncStaysChecked` |
| [304](bug-304-redated-change-lands-twice.md) | A tracker's re-dated change landed twice (a limit with no tracker) | `TestP1AChangeThatIsGivenAgainToACutOffImageLandsOnce` |
| [305](bug-305-highest-epoch-declared-lost.md) | Declaring the highest epoch lost stopped its host from enrolling | `TestP8NoLossIsDeclaredForAnEpochThatWouldLeaveItsHostNoNumber` |
| [306](bug-306-salvage-out-of-order.md) | A recovery's salvage landed a journal out of order | `TestP2NoSalvagedEventOvertakesOneThatItsJournalSends` |
| [307](bug-307-salvage-dropped-clues.md) | A recovery's salvage dropped the hashes of local ids | `TestP1SalvagedEventsKeepTheirCluesAndTheirEpochItsSkew` |
| [308](bug-308-damage-to-a-commit-with-no-ids.md) | Damage to a last commit that had no ids shortened the horizon | `TestDamageToALastCommitWithNoIDsShortensNoHorizon` |
| [309](bug-309-repairs-taken-for-a-clock-shift.md) | A tracker took its own repairs for a correction of the clock | `TestATrackerBillsChangesThatItHearsOfLate` |
| [310](bug-310-a-late-wake-with-a-short-history.md) | Bug 284 remained unless the history had both the stop and the wake | `TestATrackerBillsChangesThatItHearsOfLate` |
| [311](bug-311-a-slow-start-on-an-idle-host.md) | Bug 143 remained on a host that had been idle for `--max-late` | `TestAStartByAVerySlowClockThatTheJournalNeverSawIsNotBilledBeforeItRan` |
| [312](bug-312-earlier-epoch-is-not-compared.md) | An earlier epoch's events were not compared with the host's other ids | `TestP1AnEarlierEpochThatIsSentAgainLeavesOutWhatARetryHasLanded` |
| [313](bug-313-a-right-spell-stays-pending.md) | A clock that proved right after a failed sync was judged again | `TestP9AClockThatProvedRightAfterAFailedSyncIsNotShiftedByALaterPause` |
| [314](bug-314-bills-with-a-reversed-range.md) | `bills` with `--from` after `--to` printed no rows, and exited 0 | `TestBillsRefusesARangeThatEndsBeforeItBegins` |
| [315](bug-315-two-billers-under-repeatable-read.md) | Under a default of repeatable read, a biller lost the race to create the tables | `TestBillersThatStartTogetherShareTheTablesAtAnyDefaultIsolation` |
| [316](bug-316-an-aborted-move-cuts-the-old-host.md) | A move that was aborted within a second cut the old host's time | `TestP9TheRulesChargeNoMoreThanRan` |
| [317](bug-317-a-correction-ended-a-lease.md) | A waiting fence sealed a busy host after a pause | `TestP6ACorrectionOfTheClockEndsNoLeaseForAFence` |
| [318](bug-318-no-lookup-billed-the-pause.md) | With no lookup, a restart billed the pause before a wake of another size | Since removed or renamed |
| [319](bug-319-out-of-use-disk-after-a-salvage.md) | After a salvage, an out-of-use disk could not finish its epoch | `TestP2NoSalvagedEventOvertakesOneThatItsJournalSends` |
| [320](bug-320-second-recovery-owed-billed-events.md) | A second recovery stalled for a lost epoch's billed events | `TestP8ASecondRecoveryOwesNoBilledEventOfALostEpoch` |
| [321](bug-321-an-image-reaped-a-run-that-ran-again.md) | Bug 161 remained for a sandbox that had stopped and run again since the image | `TestAnImageTakesBackNothingOfASandboxThatRanAgainSince` |
| [322](bug-322-a-hold-across-a-second-step.md) | A hold that was open across a second small step back lost its run | `TestP9AHoldKeepsItsPlaceAcrossASecondSmallStepBack` |
| [323](bug-323-no-room-for-borrowed-names.md) | A full ext4 directory had no room for the borrowed segments' names (a limit) | `TestP1ABacklogIsBorrowedThoughItsNamesTakeRoom` |
| [324](bug-324-retry-of-a-billed-event-that-a-recovery-lacks.md) | A retry of a billed event that a recovered cell lacks is billed again (partly fixed) | `TestP7ARetryWaitsForTheBilledEventsThatAnotherJournalHasYetToLandAgain` |
| [325](bug-325-second-damage-wedged-a-survivor.md) | A second damaged entry kept a survivor from ever leading, and a repeated recovery deleted the salvage | `TestP1ASurvivorSalvagesAllThatFollowsTwoDamagedEntries` |
| [326](bug-326-an-adoption-forced-a-fence.md) | An adoption forced a waiting fence on a busy copy | `TestP6AnAdoptionForcesNoFenceOnABusyCopy` |
| [327](bug-327-a-long-list-of-tenants.md) | In SQLite, a long list of tenants was slow (a limit) | `TestALongListOfTenantsReadsFewLinesForEach` |
| [328](bug-328-watchdog-kills-the-plan.md) | The watchdog killed an agent that was planning a new epoch | `TestP8ANewEpochForALongBacklogIsPlannedInSteps` |
| [329](bug-329-a-damaged-file-of-spells.md) | One damaged bit left a wrong clock's events uncorrected | `TestP9ADamagedFileOfSpellsLeavesNoEventUncorrected` |
| [330](bug-330-a-late-renew-bills-the-sleep.md) | One late renew by an old host billed a sleep | `TestP9TheRulesChargeNoMoreThanRan` |
| [331](bug-331-a-follower-after-a-return.md) | After going back to 0.1, a follower missed rows | Since removed or renamed |
| [332](bug-332-an-old-host-with-a-dropped-claim.md) | With `--from`, an old host whose claim was dropped changed a bill silently | `TestP9AMoveFromAHostWhoseClaimWasDroppedIsUnresolved` |
| [333](bug-333-a-follower-of-a-new-database.md) | A follower of a new database charged twice | `TestP9AFollowerIsToldOfANewDatabase` |
| [334](bug-334-a-shift-forgets-a-take.md) | A shift made the list forget a sandbox's last take or stop | `TestP9AShiftForgetsNoTakeOrStop` |
| [335](bug-335-a-wake-after-a-repeated-claim.md) | A wake soon after an adopt, a repeated claim and a hibernate is not billed | `TestP9AWakeSoonAfterARepeatedClaimAndAHibernateIsCharged` |
| [336](bug-336-an-ended-life-gives-its-size.md) | A life that ended after a repeated claim gives its size to the next | `TestP9ALifeThatEndedAfterARepeatedClaimGivesTheNextNoSize` |
| [337](bug-337-a-duration-across-a-welcome-after-a-freeze.md) | The simulation asked for a duration that an unheard freeze hides | See the entry |
| [338](bug-338-a-late-change-by-an-earlier-clock.md) | A late change by a wrong clock that only an earlier tracker saw corrected the wrong renews | `TestATrackerBillsWhatRanThroughARecorderThatHasOnlyAppendAndRunning` |
| [339](bug-339-recovery-while-the-anchor-advances.md) | A recovery that came while the anchor was being advanced kept the damage | `TestP1ARecoveryWaitsForAnAnchorThatIsBeingAdvanced` |
| [340](bug-340-ready-while-far-behind.md) | A follower that was far behind said that it was ready | `TestAFollowerThatIsTooFarBehindToAnswerReadersIsNotReady` |
| [341](bug-341-an-earlier-epoch-went-before-older-events.md) | An earlier epoch's events went before older ones that a later epoch had carried | `TestP2AnEarlierEpochIsCarriedBetweenTheEventsOfALaterOne` |
| [342](bug-342-kept-events-given-up-with-no-retry.md) | A survivor gives up its kept events though nothing was retried | `TestP1KeptEventsWithNoIDsLandThoughTheirSandboxHasRenewed` |
| [343](bug-343-two-billers-dropped-each-others-reading.md) | Two billers dropped each other's second reading | `TestTwoBillersDoNotDropEachOthersSecondReading` |
| [344](bug-344-a-step-back-that-no-mark-records.md) | After an unrecorded step back, a restart takes a new sandbox for ended | `TestP9AStampAfterAnUnmarkedStepBackIsNotEndedByTheRebootBefore` |
| [345](bug-345-an-old-hosts-reap-is-not-listed.md) | With `--from`, an old host's reap changed closed windows, and was not listed | `TestP9AnOldHostsReapThatAdjustsOnlyClosedWindowsIsUnresolved` |
| [346](bug-346-recall-by-a-stopped-journal.md) | A retry whose sync failed landed twice, if the stopped journal recalled its first try | `TestP1ARetryWhoseSyncFailedLandsOnceThoughTheStoppedJournalRecalledItsFirstTry` |
| [347](bug-347-callers-time-from-a-lost-boot.md) | A caller's right time from a lost boot is moved by a guess | `TestP9ACallersRightTimeFromALostBootsCorrectedClockIsKept` |
| [348](bug-348-a-late-renew-bills-the-sleep.md) | An old host's late renew still billed the sleep | `TestP9ALateRenewBillsNoSleepAfterTheNewHostRepeatedItsClaim` |
| [349](bug-349-a-billed-retry-on-a-copy.md) | A copy's retry of a billed event landed again after a recovery | `TestP7ARetryWaitsForTheBilledEventsThatAnotherJournalHasYetToLandAgain` |
| [350](bug-350-a-recovery-keeps-a-damaged-entry.md) | A recovery kept a damaged entry that it then had to apply | `TestASurvivorLeadsThoughItsLastCheckpointIsBeforeDamageThatNobodyAwaits` |
| [351](bug-351-a-first-try-lands-after-its-retry.md) | After a recovery, a first try landed after another copy had landed its retry | `TestP1ARecallReadsAgainTheSeqsThatARecoveredCellHasReused` |
| [352](bug-352-a-child-kept-the-lock.md) | A closed journal stayed locked | `TestAChildDoesNotKeepALockThatItsParentHasClosed` |
| [353](bug-353-a-renew-before-its-take.md) | Renews that overtook a take hid it from a slow clock's times | `TestP9RenewsThatOvertakeATakeDoNotHideIt` |
| [354](bug-354-closed-without-names.md) | A cell that was destroyed just after a close left the bills unusable | `TestP7EveryClosedWindowHasItsNamesThoughItsCellEnds` |
| [355](bug-355-a-follower-refunds-what-was-left-out.md) | A follower that started again refunded the windows that were left out | `TestP7AFollowerThatStartsAgainIsToldWhichWindowsWereLeftOut` |
| [356](bug-356-a-period-cuts-a-commit.md) | `bills --after-commit --to` printed part of a commit | `TestP7AFollowerThatTakesAPeriodAtATimeMissesNoRow` |
| [357](bug-357-scrape-of-a-stuck-loop.md) | Readiness and the metrics could block on a replica whose loop was stuck | `TestCallsGiveUpOnALoopThatIsStuckWithItsQueueFull` |
| [358](bug-358-a-repeated-meter-revived-a-sandbox.md) | A repeat of a queued meter revived an ended sandbox | Since removed or renamed |
| [359](bug-359-a-queued-change-silenced-alive.md) | Alive was not asked while a change waited | `TestAliveIsAskedThroughAnOutageThoughAChangeWaits` |
| [360](bug-360-a-refused-meter-shifted-an-id.md) | A refused meter in the history gave a saved one another id | Since removed or renamed |
| [361](bug-361-recalled-ids-take-descriptors.md) | Each reading of another journal's ids left an open file for a day | `TestP8DaysOfReadingsKeepFewFilesAndEveryRecentID` |
| [362](bug-362-a-stepped-host-refuses-the-replicas.md) | Under TLS, a host whose wall clock had stepped by days could not reconnect | `TestAWallClockThatStepsPastTheCertificatesCutsNobodyOff` |
| [363](bug-363-a-newer-backup-after-an-older.md) | A follower missed rows if a newer backup was restored after an older one | `TestP7AFollowerThatLostNothingMissesNoRowOfANewerBackup` |
| [364](bug-364-a-restore-did-not-fit.md) | A restore did not fit a disk that the cell had fitted | `TestAnArchiveLongerThanTheCellsRetentionIsRestored` |
| [365](bug-365-an-old-repeat-took-effect.md) | An old change that was given again took effect if its call timed out | `TestAnOldChangeThatIsGivenAgainChangesNothingThoughItsCallTimesOut` |
| [366](bug-366-retire-seals-a-host-with-unlisted-sandboxes.md) | A host was sealed while sandboxes that its list had dropped were running | `TestP9AHostIsBusyWhileASandboxThatItsListHasDroppedMayRun` |
| [367](bug-367-an-unlisted-sandbox-loses-its-grant.md) | A tenant whose sandbox the list had dropped lost its grant | `TestP10ATenantKeepsItsGrantThoughTheListHasDroppedItsSandbox` |
| [368](bug-368-a-repeated-stop-voided-the-next-run.md) | An old stop that was given again took back the next run's renews | `TestAnOldStopThatIsGivenAgainTakesBackNothingOfARunThatBeganAtItsTime` |
| [369](bug-369-two-steps-back-and-a-restart.md) | Two small steps back and a restart put a held wake before its hibernate | `TestP9AStartKnowsWhichOfTwoStepsBackAnEventFollowed` |
| [370](bug-370-a-stepped-leader-refuses-everyone.md) | Under TLS, a leader whose clock had stepped back refused every new connection | See the entry |
| [371](bug-371-a-new-archive-begins-with-a-gap.md) | An archive that was begun after a stall had a gap | `TestANewArchiveBeginsAfterTheLastWindowThatRetentionHasCut` |
| [372](bug-372-a-recovery-waited-for-readers-that-it-refused.md) | A recovered cell waited for readers that it refused | `TestAConfirmedRecoveryCanBeFollowedBeforeItsWatermarkIsBack` |
| [373](bug-373-a-recovery-overwrites-the-archives-end.md) | A recovery from a survivor overwrote the archive's later end | `TestAnUnconfirmedRecoveryLeavesTheArchiveItsLaterEvents` |
| [374](bug-374-a-batch-that-never-fits.md) | A batch that could never fit stopped a tracker for good | `TestATrackerSplitsAnAppendThatNeverFits` |
| [375](bug-375-no-room-for-recalled-ids.md) | A long reading stored no id on a disk that landed events filled | `TestP1LandedEventsMakeWayForAnotherJournalsIDs` |
| [376](bug-376-release-0.2-gives-a-number-out-twice.md) | After a return to 0.2 with an older backup, a follower missed rows (no longer supported) | `TestP9AFollowerIsToldOfABackupThatHasYetToBeUpgraded` |
| [377](bug-377-a-late-change-across-a-reboot.md) | A change that was heard of only after a reboot was billed wrongly | `TestAStopJustBeforeAPowerCutIsChargedToItsOwnTimeThoughItIsRecordedAfterwards` |
| [378](bug-378-a-late-change-on-an-image.md) | An image could not correct its original's events for a late change | `TestALateStopOnAnImageTakesBackItsOriginalsRenews` |
| [379](bug-379-a-dropped-sandbox-blocks-for-ever.md) | One dropped sandbox that died blocked `host retire` and every release of a grant | `TestP8ADroppedSandboxThatRenewsWithNoValuesKeepsItsLease` |
| [380](bug-380-a-take-after-a-lone-stop.md) | A take just ahead of a slow clock, after a stop that had no take (no fix is possible) | `TestP9ALateTakeKeepsItsTimeAfterAStopThatHasNoOther` |
| [381](bug-381-adoption-under-a-new-leader.md) | The adoption of a copy under a new leader fenced its healthy original | `TestAnAdoptedCopyFencesNoOriginalThatHasYetToFindTheLeader` |
| [382](bug-382-a-retired-agent-missed-a-recovery.md) | A running agent whose journal had retired never heard of a recovery | `TestARetiredHostThatStillRunsLandsAgainWhatARecoveryForgot` |
| [383](bug-383-a-disk-smaller-than-a-segment.md) | A disk smaller than a segment never freed anything | `TestADiskSmallerThanASegmentFreesItsOldEntries` |
| [384](bug-384-mending-a-manifest-deletes-billed-events.md) | Mending a manifest deleted the archive's only copy of billed events | `TestMendingAManifestKeepsTheEventsThatARecoveryLost` |
| [385](bug-385-a-late-renew-after-a-fast-boot.md) | After a fast boot, a late renew put a stop with no time an hour in the future | `TestP9ALateRenewByAnUncheckedClockEndsNoSandboxAfterItsTime` |
| [386](bug-386-a-slow-listing-misses-the-checkpoints.md) | `archive verify` failed a sound archive if listing its log was slow | `TestACheckpointThatIsPrunedWhileTheLogIsListedIsNotMissed` |
| [387](bug-387-a-reaped-wake-gave-its-size.md) | A wake that had been reaped gave its size to the name's next life | See the entry |
| [388](bug-388-a-follower-polls-a-new-database-early.md) | A follower that polled a new database early refunded what it then left out | `TestP7AFollowerThatStartsAgainIsToldWhichWindowsWereLeftOut` |
| [389](bug-389-a-late-renew-after-a-slow-boot.md) | After a slow boot, a late renew misdated a stop with no time | `TestP9ALateRenewDatesAStopAfterASlowBootThatNeverReachesTheCell` |
| [390](bug-390-a-misjudged-first-clock.md) | A misled cell left a new host's first clock on record as wrong | `TestP9ARightClockThatWasJudgedBelowItsFloorDatesNoLaterTime` |
| [391](bug-391-a-leader-with-an-expired-certificate.md) | A leader whose certificate had expired kept the lead | `TestAReplicaEndsItsStreamsWhenAReplacedCertificateExpires` |
| [392](bug-392-a-full-archive-never-pruned.md) | An archive whose volume was full never pruned | `TestAFullVolumeGivesUpItsExpiredLogAndCanStillBeRestored` |
| [393](bug-393-rule-9-never-applied.md) | Rule 9 never applied in the real biller | `TestP9TallyPassesOverAnAssumedStop` |
| [394](bug-394-late-changes-after-the-journal-stopped.md) | A late change from after the journal had stopped lost its run, or billed the outage | `TestATrackerBillsLateChangesFromAfterItsJournalStopped` |
| [395](bug-395-a-restart-writes-the-windows-before-the-gap.md) | A restarted archiver wrote the windows before the gap | `TestANewArchiveBeginsAfterTheLastWindowThatRetentionHasCut` |
| [396](bug-396-assumed-stops-that-0.2-read.md) | An assumed stop that release 0.2's biller had read lost its label | `TestP9AnAssumedStopThatRelease02ReadIsPassedOver` |
| [397](bug-397-unstored-ids-let-a-retry-land.md) | A full disk that could not store the ids that it read let a saved retry land twice | `TestP1ARepeatIsFoundAfterTheDiskHasRefusedOtherIDs` |
| [398](bug-398-a-late-take-by-a-slow-boots-clock.md) | After a slow boot, a late take hid the order from a stop just ahead of that clock | `TestP9ALateTakeByASlowBootsClockIsFollowedByAStopJustAheadOfThatClock` |
| [399](bug-399-voids-landed-before-their-renews.md) | After a cut-off host's clock was corrected, voids landed just before their renews | `TestP9ATimeByAClockThatSteppedWhileCutOffIsAlwaysPlacedAlike` |
| [400](bug-400-a-spanning-backup-after-a-later-epoch.md) | A backup that spanned a restart landed again what a later epoch had landed | `TestP1ABackupThatSpansARestartLandsNothingThatALaterEpochHasLanded` |
| [401](bug-401-a-spanning-backup-leaves-a-fork.md) | The original of a backup that spanned a restart left their epoch forked | `TestP6TheOriginalOfABackupThatSpansARestartClosesTheirEpoch` |
| [402](bug-402-a-clock-judged-past-the-present.md) | A fast cell left a right clock on record as slow | `TestP9ARightClockThatWasJudgedPastThePresentDatesNoLaterTime` |
| [403](bug-403-a-copy-never-saw-the-wrong-clock.md) | A copy takes a time for true if only its original saw the clock | `TestP9AJournalCorrectsATimeFromAClockThatOnlyAnotherSaw` |
| [404](bug-404-a-daemon-dies-after-a-late-change.md) | A daemon that died just after saving a late change billed a lease of the outage | `TestADaemonThatDiesWhileItSavesALateMeterBillsNoOutage` |
| [406](bug-406-a-cell-that-is-behind-brings-the-gap-back.md) | The archive's gap came back while a recovered cell was behind | `TestANewArchiveBeginsAfterTheLastWindowThatRetentionHasCut` |
| [407](bug-407-a-slow-boot-hides-a-late-change.md) | After a slow boot, a late resize or wake repaired nothing | `TestATrackerRepairsWhatOvertookALateChangeAfterASlowBoot` |
| [408](bug-408-a-corrected-slow-boot-bills-the-outage.md) | A stop with no time billed the outage once a slow boot's clock was corrected | `TestP9ALateRenewDatesAStopAfterASlowBootsClockIsCorrected` |
| [409](bug-409-confirm-slips-through-a-reconnect.md) | `--confirm` missed a forgotten journal while its host's other one reconnected | `TestP6TheBillsShowAForgottenJournalWhileItsHostsOtherOneReconnects` |
| [410](bug-410-a-late-stop-after-two-reboots.md) | After a second reboot, a run that outlived its journal went unbilled | `TestARunThatOutlivedItsJournalIsBilledThoughItsStopIsHeardOfAfterTwoReboots` |
| [411](bug-411-one-old-segment-keeps-a-store-full.md) | A store that release 0.2 filled with one segment stayed full after the upgrade | `TestAStoreThatOneOldSegmentHasFilledFreesIt` |
| [412](bug-412-an-old-bound-is-called-healthy.md) | A returning host's old bound was called healthy | `TestP8AnOldBoundIsNotHealthyThoughItLandedAfterItsHostHadGone` |
| [413](bug-413-a-renew-before-a-stopped-run.md) | A renew just ahead of a slow clock went before the claim of a run that had stopped | `TestP9ATimeJustAheadOfASlowClockDoesNotPrecedeARunThatHasStopped` |
| [414](bug-414-adopt-against-the-second-release.md) | `host adopt` left a journal that neither release could land | Since removed or renamed |
| [415](bug-415-two-recoveries-and-the-billed-version.md) | After two recoveries, queries of the archive found a version that was not billed | `TestQueriesOfTheArchiveFindTheVersionThatWasBilledInALifeThatNoArchiverSaw` |
| [416](bug-416-archivers-of-two-releases.md) | Archivers of two releases left a sound window that failed `verify` | `TestAFileOfTheSecondReleaseVerifiesUnderALaterManifest` |
| [417](bug-417-late-meters-push-out-the-renews.md) | After about 128 late meters, a late stop or resize mended none of the renews that overtook it | `TestALateChangeMendsItsRenewsHoweverManyLateMetersGoBeforeIt` |
| [418](bug-418-a-meter-overtakes-a-late-stop.md) | A meter that overtook a late stop kept all the renews after that stop | `TestALateStopTakesBackTheRenewsThatFollowMetersWhichOvertookIt` |
| [419](bug-419-a-stop-from-over-a-day-ago.md) | With `--max-late` over 24h, a stop from over a day ago took back no renews | `TestAStopFromOverADayAgoTakesBackItsRenewsIfTheJournalTakesIt` |
| [420](bug-420-a-late-change-of-an-unlisted-sandbox.md) | A late change of a sandbox that the list had dropped made the tracker forget its own renews | `TestALateResizeOfASandboxThatTheListHadDroppedIsRepaired` |
| [421](bug-421-a-late-take-before-a-trackers-wake.md) | A late take from between a boot and its tracker's wake was not renewed up to that | `TestALateTakeFromBetweenABootAndItsTrackersWakeIsRenewedUpToThat` |
| [422](bug-422-a-change-just-before-a-quick-reboot.md) | Under an unchecked clock, a change just before a quick reboot was taken to be after it | `TestAStopJustBeforeAQuickRebootIsBilledThoughTheHostIsCutOff` |
| [423](bug-423-an-earlier-restores-run-file.md) | A newer backup that was restored after an older one was billed twice | `TestP1ANewerBackupThatIsRestoredAfterAnOlderLandsNothingAgain` |
| [424](bug-424-a-replaced-disk-passes-for-a-copy.md) | A replaced disk passed for a copy after a recovery | `TestAReplacedDiskKeepsItsEpochThoughTheSurvivorForgotTheOldOne` |
| [425](bug-425-retire-after-a-lost-list.md) | A host retired with its sandboxes running, after a kill on a full disk | `TestP9AHostIsBusyThoughItsListHadNoRoomOrLostBothFiles` |
| [426](bug-426-a-damaged-run-in-a-spanning-backup.md) | A backup that spans a restart misnamed a damaged run's events (a limit) | `TestP6ABackupThatSpansARestartNamesTheDamagedEventsOfItsLaterRun` |
| [427](bug-427-a-timeout-withdrew-anothers-grant.md) | A claim's timeout withdrew the grant request of another that still waited | `TestACallThatWaitsGetsItsGrantThoughAnotherHasGivenUp` |
| [428](bug-428-the-originals-voids-cut-a-late-take.md) | The original's voids cut a run whose take only a cut-off image heard of | `TestAnImageCorrectsItsOriginalsRenewsForLateChanges` |
| [429](bug-429-a-late-stop-on-a-connected-image.md) | A late stop on a connected image lost the time since its original's last renew | `TestAnImageCorrectsItsOriginalsRenewsForLateChanges` |
| [430](bug-430-a-second-restore-keeps-an-old-tail.md) | After a second restore, a sandbox's old tail kept its renews from being corrected | `TestAnImageOfAnImageCorrectsTheRenewsThatFollowedIt` |
| [431](bug-431-damage-in-the-segment-that-has-the-anchor.md) | A survivor could not get past damage in the packed segment that had its anchor | `TestP1ASurvivorGoesBackToAnAnchorInsideADamagedSegment` |
| [432](bug-432-a-foreign-clock-moved-a-true-time.md) | After a restore, a true time was shifted by a wrong clock that never showed it | `TestP9AnotherJournalsSlowClockMovesNoTimeThatItNeverShowed` |
| [433](bug-433-no-free-inode.md) | On a disk with no free inode, a backlog never landed | `TestP8ABacklogLandsFromADiskWithNoFreeInode` |
| [434](bug-434-the-spare-renew-bills-a-lease.md) | The spare renew of a repeated change landed at a wrong clock's time, and billed a lease | `TestAResizeByAWrongClockThatIsGivenAgainToACutOffImageBillsNothingMore` |
| [435](bug-435-revived-before-a-fast-clocks-shift.md) | A restart before a fast clock's shift revived a sandbox that a reboot had ended | `TestP9ASandboxStaysEndedThroughARestartBeforeAFastClocksShift` |
| [436](bug-436-a-fence-sealed-before-retries.md) | A waiting fence sealed before the daemon could retry a claim | `TestP6AFenceIfIdleWaitsForAClaimThatTheAgentCouldNotTake` |
| [437](bug-437-a-late-stop-after-two-slow-boots.md) | After two slow boots while cut off, a late stop billed the clock's whole error | `TestALateChangeAfterTwoSlowBootsIsNotRenewedFromBeforeItsSandboxBegan` |
| [438](bug-438-a-far-time-passed-for-a-clock.md) | A copy took one far-ahead time for a wrong clock | `TestP9ATimeThatWasOnlyMovedDownShowsNoClock` |
| [439](bug-439-long-names-pass-memory.md) | Long sandbox names took the biller past `--memory` | `TestLongNamesCountAgainstMemoryAndFillPages` |
| [440](bug-440-an-expired-life-cuts-a-new-one.md) | With `--from`, an old host that cleared up an expired life cut a new one | `TestP9ACutOfANewLifeThatALaterEventBeliesIsUnresolved` |
| [441](bug-441-a-restored-cell-forgot-its-drop.md) | A dropped cell that was restored from before its drop took hosts again | `TestP7ADroppedCellThatIsRestoredFromBeforeItsDropRefusesNewHosts` |
| [442](bug-442-advice-to-give-the-bills-again.md) | `status` advised `--bills` after they were given | `TestP8TheRemedyAsksForTheBillsOnlyUntilTheyAreGiven` |
| [443](bug-443-a-late-meter-bills-a-sleep.md) | A meter from before a sleep, heard of after a restart, billed the whole sleep | `TestALateMeterFromBeforeASleepDoesNotBillTheSleep` |
| [444](bug-444-saved-meters-in-a-history-by-time.md) | In a history by time, a saved meter kept an earlier change from being mended | `TestSavedMetersDoNotKeepAnEarlierChangeOfTheHistoryFromBeingMended` |
| [445](bug-445-retire-on-exit-before-retries.md) | `--retire-on-exit` sealed before the daemon could retry a claim | `TestP6AHostThatRetiresOnExitFirstWaitsForRetries` |
| [446](bug-446-restarts-used-up-the-inodes.md) | Restarts used up the reserve of inodes | `TestP8ABacklogLandsFromADiskWithNoFreeInode` |
| [447](bug-447-reaps-counted-as-the-lost.md) | Reaps of sleeping sandboxes were taken for those of the lost ones | `TestP9AHostIsBusyThoughItsListHadNoRoomOrLostBothFiles` |
| [448](bug-448-a-lifted-time-passed-for-a-clock.md) | A far-ahead time that was moved down and up again passed for a wrong clock | `TestP9ATimeThatWasOnlyMovedDownShowsNoClock` |
| [449](bug-449-an-image-unvoids-a-meter.md) | A cut-off image gave a voided meter its lease back | `TestAnImageGivesNoLeaseToAMeterThatOvertookAStop` |
| [450](bug-450-a-meter-empties-the-tail.md) | An image kept its original's renews after a stop that a meter had overtaken | `TestALateStopOnAnImageTakesBackItsOriginalsMetersAndTheRenewsAmongThem` |
| [451](bug-451-a-real-stop-passes-for-an-outage-stop.md) | A cut-off image moved a real stop that had a meter's time | `TestARecallMovesNoRealStopThatHasAMetersTime` |
| [452](bug-452-a-recorder-that-renames.md) | A Recorder that renames tenants, sandboxes or ids is billed wrongly | `TestATrackerSavesTheSameThroughARecorderThatRenamesAndEmbedsItsJournal` |
| [453](bug-453-a-foreign-clock-outlasted-later-events.md) | Another journal's wrong clock outlasted later events | `TestP9AnotherJournalsSlowClockMovesNoTimeThatItNeverShowed` |
| [454](bug-454-a-recalled-take-gets-a-meters-time.md) | After a restart, a saved take got the time of a meter that had overtaken it | `TestAStopTakesBackItsRenewsThoughTheHistoryHasALaterMeterBeforeItsTake` |
| [455](bug-455-a-meter-out-of-order-has-a-later-size.md) | A meter that is given after a later resize or wake has that size | `TestAMeterThatIsGivenAfterALaterSizeHasTheSizeOfItsOwnTime` |
| [456](bug-456-an-images-lease-reaches-into-the-outage.md) | An image's longer lease reaches into its original's outage | `TestAnImageWithALongerLeaseDoesNotLengthenItsOriginalsLast` |
| [457](bug-457-a-meter-with-another-size-lands-twice.md) | A cut-off image landed a meter again if it had overtaken a resize | `TestAnImageLandsNoMeterAgainThatOvertookAResize` |
| [458](bug-458-a-wake-before-a-meters-reap.md) | A late change wakes a run before the reap that a meter has dated | `TestALateStopWakesARunAtAMeterThatOvertookALateResize` |
| [459](bug-459-an-images-repair-undoes-a-void.md) | A cut-off image's repair of a meter lands after its original's void | `TestAnImagesRepairOfAMeterDoesNotUndoItsOriginalsVoid` |
| [460](bug-460-a-late-take-before-another-outage.md) | A late take from a boot with no tracker was billed for only one lease | `TestALateTakeIsRenewedUpToTheOutageThatATrackersWakeFollows` |
| [461](bug-461-a-fast-clocks-stop-before-a-quick-reboot.md) | A stop by a fast clock just before a quick reboot was billed up to that clock's time | `TestAStopByAFastClockJustBeforeAQuickRebootIsBilledToItsTrueTime` |
| [462](bug-462-a-meter-hides-an-outlived-run.md) | A meter after a boot kept a late stop from billing the time before it | `TestAStopThatOutlivedItsJournalIsBilledThoughAMeterOvertakesItAfterTheBoot` |
| [463](bug-463-a-rehearsal-lost-a-wrappers-events.md) | A rehearsal lost the events that a wrapper added to it | `TestP1AllThatATrackersRecorderHasConfirmedIsSaved` |
| [464](bug-464-a-rehearsal-was-retried-for-ever.md) | A wrapper with its own timeout never let a tracker start | See the entry |
| [465](bug-465-rehearsals-outran-a-flaky-wrapper.md) | A wrapper that failed now and then never got a long history through | See the entry |
| [466](bug-466-a-dropped-cell-refuses-an-adoption.md) | A recovered dropped cell refused the adoption that its `--confirm` asked for | See the entry |
| [467](bug-467-a-time-far-ahead-of-a-step-back.md) | A time far ahead of a small step back lands before its take | `TestP9ATimeFarAheadOfASmallStepBackIsNotMovedBeforeItsTake` |
| [468](bug-468-a-fast-clocks-change-before-the-last-sign-of-life.md) | A fast clock's change just before the last sign of life and a quick reboot kept that clock's time | `TestAChangeByAFastClockJustBeforeTheLastSignOfLifeIsBilledFromItsTrueTime` |
| [469](bug-469-a-meter-on-each-side-of-a-reboot.md) | A meter on each side of a reboot has a late stop wake a run before its reap (open, as bug 458) | See the entry |
| [470](bug-470-a-renew-before-a-first-late-take.md) | A renew just ahead of a slow clock went before a first take that its stop had overtaken | `TestP9ATimeJustAheadOfASlowClockDoesNotPrecedeATakeThatItsStopOvertook` |
| [471](bug-471-no-rows-during-an-upgrade.md) | `bills` printed no rows for a closed window during an upgrade (fixed) | `TestP9AListingThatAnUpgradeOvertakesFails` |
| [500](bug-500-a-start-ends-a-live-sandbox.md) | A tracker with no history ends sandboxes that are alive | `TestATrackerTakesOverTheListedSandboxes` |
| [500](bug-500-empty-history-ends-sandboxes.md) | A tracker with no history ended sandboxes that were alive | `test_bug_500_a_sandbox_with_no_history_runs_on_if_alive_says_so` |
| [501](bug-501-two-trackers-overlap.md) | Two trackers on one agent | `test_bug_501_an_earlier_tracker_is_fenced_for_good` |
| [502](bug-502-meters-wake-a-sleeper.md) | Meters on renews woke a sleeping sandbox | `TestP9ARenewWithOnlyMetersBeginsAStayOnlyAtLevel1` |
| [503](bug-503-an-interrupted-append-doubles.md) | An interrupted `append` saved events twice when it was run again | `TestAnInterruptedAppendThatIsRunAgainSavesEachEventOnce` |
| [504](bug-504-two-databases-one-position.md) | Two databases with one certificate shared a position | `TestReadersThatShareANameKeepPositionsOfTheirOwn` |
| [505](bug-505-bills-silent-about-a-loss.md) | `bills --to` vouched for a period with a declared loss | `TestEveryListingSaysThatItsRangeHasALossOrSomethingUnresolved` |
| [506](bug-506-a-setting-for-another-command.md) | A setting took another command's meaning | `TestASettingNeverTakesAnotherCommandsMeaning` |
| [507](bug-507-paths-that-need-a-shell.md) | `db: ~/x.db` made a second database | `TestAPathThatNeedsAShellIsRefused` |
| [508](bug-508-data-in-memory.md) | Data on tmpfs was confirmed, and lost at a reboot | `TestDataInMemoryIsRefusedUnlessAllowed` |
| [509](bug-509-other-local-users.md) | Any local user could run a loopback cell | `TestALoopbackPortWithNoTLSIsClosedToOtherUsers` |
| [510](bug-510-libpq-settings.md) | Libpq's settings passed `--check-config` and then failed | See the entry |
| [511](bug-511-dead-s3-connection.md) | A dead connection to S3 was never replaced | `TestADeadConnectionIsReplaced` |
| [512](bug-512-slow-s3-request.md) | A request to S3 that was progressing timed out | `TestASlowUploadOutlastsTheTimeout` |
| [513](bug-513-archive-no-dataset.md) | Pyarrow and Polars could not open the archive | `TestDuckDBQueriesTheArchiveAsItLies` |
| [514](bug-514-a-workloads-second-document.md) | A workload's second YAML document was dropped | `TestAWorkloadIsOneDocument` |
| [515](bug-515-a-flags-variable.md) | `PLIMSOLL_S3_TIMEOUT` was ignored | `TestEveryFlagTakesTheVariableThatItsHelpNames` |
| [516](bug-516-a-pause-passed-for-a-step.md) | A pause between the two clocks passed for a step | `TestAPauseBetweenTheTwoClocksIsNoStep` |
| [517](bug-517-a-lost-slow-boot-overlapped.md) | A lost boot with a slow clock was placed over the boot before it | `TestP9ALostSlowBootIsPlacedAfterALongBootWithARightClock` |
| [518](bug-518-a-lease-of-zero.md) | A lease of 0 had two meanings | `TestALeaseOfZeroCoversNothing` |
| [519](bug-519-a-commit-number-from-the-future.md) | A commit number from the future gave no rows and exit status 0 | `TestACommitNumberFromTheFutureIsRefused` |
| [520](bug-520-open-windows-left-out.md) | Listings of open windows were short, with exit status 0 | `TestAListingOfOpenWindowsIsWholeOrAnError` |
| [521](bug-521-cmp-or-runs-every-step.md) | `cmp.Or` ran every step after one had failed | `TestNoStepsAreChainedWithCmpOr` |
| [522](bug-522-losses-as-counts.md) | The pages gave losses as counts | `TestEachLossNamesItsHostCellAndReason` |
| [523](bug-523-dead-biller-green.md) | A dead or missing biller was green | `TestAMissingOrDeadBillerShowsLongBeforeItsWindowEnds` |
| [524](bug-524-misleading-remedies.md) | Remedies misled | See the entry |
| [525](bug-525-slow-issuing.md) | Certificates were issued one at a time | `TestIssuingDoesNotWaitForTheCAsLock` |
| [526](bug-526-tests-on-busy-cores.md) | Two tests failed on busy cores (partly fixed) | See the entry |
| [540](bug-540-a-refused-address-stayed-refused.md) | `cell add` refused an address for good, once an old replica had been there | `TestP3AnOldReplicaIsNotAdmittedAtLevel2` |
| [550](bug-550-a-refused-append-missed-a-wrong-clock.md) | A refused append did not show the journal a wrong clock | `TestP9ARefusedAppendShowsTheJournalAWrongClock` |
| [560](bug-560-two-trackers-on-one-go-journal.md) | Two trackers on one Go journal each renew what the other has ended | `TestASecondTrackerFencesTheFirst` |
| [561](bug-561-rare-tracker-histories.md) | About one seeded history in 4,000 is misbilled by a few seconds | `TestTheRarestHistoriesAreBilledAsTheyRan` |
| [580](bug-580-a-doubted-event-covered-past-its-successor.md) | A doubted event covered up to an adopt beyond its host's next event | See the entry |
| [581](bug-581-a-wakes-label-was-searched-for-ever.md) | The biller searched for a wake's label for ever | See the entry |
| [582](bug-582-a-note-passed-for-a-beginning.md) | A note passed for a sandbox's beginning | `TestP9ASandboxWhoseBeginningWasDroppedIsUnresolved` |
| [583](bug-583-late-events-searched-the-whole-trail.md) | Each late event searched all of its host's recent events | `TestALateStopCostsTheSameHoweverManySandboxesItsHostHas` |
| [590](bug-590-the-archivers-mount-returns.md) | The archiver stayed down after its mount returned | See the entry |
| [615](bug-615-a-reader-removed-anothers-position.md) | A reader that names no owner removed the biller's position | `TestReadersThatShareANameKeepPositionsOfTheirOwn` |
| [616](bug-616-advice-to-restart-a-replaced-biller.md) | After a database was moved, `status` advised restarting a biller that was running | `TestP1RetentionWaitsForEachDatabaseAndArchiveThatShareACertificate` |
| [617](bug-617-bills-of-level-2-and-an-old-survivor.md) | `cell recover --bills` did not say that the survivor's release was too old | `TestP7ARecoveredCellRegainsItsLevel` |
| [618](bug-618-indexing-with-no-window.md) | A replica that was added back to its cell could panic while indexing | `TestTheLogOfAReplicaWithNoCellIsNotIndexed` |
| [635](bug-635-an-old-stop-given-again-ended-a-later-run.md) | An old stop that was given again ended a later run at the agent's next restart | `TestBug635AReplyNamesTheOldChangesThatWereGivenAgain` |
| [636](bug-636-the-list-lost-a-resize-behind-an-assumed-reap.md) | The list lost a late resize that an assumed reap had overtaken | `TestBug636TheListKeepsAResizeThatAnAssumedReapOvertook` |
| [637](bug-637-meters-given-again-were-a-conflict.md) | Meters that were given again to a later tracker were refused as a conflict | `TestBug637MetersThatAreGivenAgainToATrackerWithOtherSetsAreDuplicates` |
| [638](bug-638-one-failed-answer-ended-a-sandbox.md) | One failed or wrong answer of `alive` ended a sandbox that had no history | `test_bug_638_only_a_first_no_ends_a_sandbox_with_no_history` |
| [639](bug-639-a-start-between-the-list-and-the-fence.md) | A sandbox that the old daemon started during a takeover was ended | `test_bug_639_a_sandbox_that_the_old_daemon_starts_during_a_takeover_runs_on` |
| [640](bug-640-a-missing-note-dated-before-the-death.md) | A `missing` note was dated before the death that it had seen | `test_bug_640_a_death_during_the_first_question_does_not_make_an_absence_free` |
| [641](bug-641-a-take-saved-during-a-takeover.md) | A take that the old daemon saved during a takeover began no run | `TestBug641ATakeThatTheEarlierDaemonSavedDuringATakeoverBeginsItsRun` |
| [642](bug-642-the-renews-of-0-3-were-not-recognized.md) | The sandboxes of a real tracker of release 0.3 were not recognized | `TestBug642TheListKnowsAnEarlierTrackersSandboxByItsTake` |
| [643](bug-643-a-full-list-in-place-of-a-history.md) | With no history, sandboxes that the list had dropped went unrenewed in silence | `TestBug643ATrackerWithNoHistoryTakesOverTheSandboxesThatTheListDropped` |
| [644](bug-644-a-resize-before-an-assumed-end.md) | A resize from just before a sandbox's stop was refused by a tracker with no history | `TestBug644AResizeTakesBackAnAssumedEnd` |
| [645](bug-645-a-stop-saved-during-a-takeover.md) | After a wrong clock, a stop that the old daemon saved during a takeover was passed over | `TestBug645AStopThatTheEarlierDaemonSavedDuringATakeoverCountsAfterAWrongClock` |
| [646](bug-646-a-stop-aged-in-the-clients-queue.md) | A stop that waited out `--max-late` in the Python client's queue was refused | `test_bug_646_a_stop_that_grows_too_old_while_the_agent_runs_takes_effect` |
| [647](bug-647-an-old-stop-refused-the-next-resize.md) | An old stop that was given again made the tracker refuse a resize in the same request | `TestBug647AnOldStopInTheSameRequestRefusesNoResize` |
| [648](bug-648-a-lone-stop-under-a-fast-clock.md) | A stop that a fast clock had dated ended the next run at the agent's restart | `test_bug_648_a_history_begins_with_no_confirmed_stop` |
| [649](bug-649-an-old-stop-that-the-history-skipped.md) | An old stop that the history had skipped ended a later run when it was given again | `TestBug649AnOldStopThatTheHistorySkippedEndsNoLaterRun` |
| [660](bug-660-a-stalled-disk-ended-a-resume.md) | A stalled disk made a repeated stream pass for a new one | `TestBug660AStalledDiskDoesNotMakeARepeatPassForANewStream` |
| [680](bug-680-a-copy-dropped-a-meter-with-other-dimensions.md) | A cut-off copy dropped a meter that reused an id with other dimensions | `TestP1ACutOffImageLandsAMeterThatReusesAnIDWithOtherDimensions` |
| [690](bug-690-a-stray-resize-revived-a-sandbox.md) | A late take made a stopped sandbox run on at size zero | `TestTheRarestHistoriesAreBilledAsTheyRan` |
| [691](bug-691-more-rare-tracker-histories.md) | Under narrower excuses, about one seeded history in 3,000 is misbilled | `TestTheRarestHistoriesAreBilledAsTheyRan` |
| [700](bug-700-a-stream-held-for-ever.md) | A stream that began like an interrupted one was held back, and lost at a signal | `TestAStreamIsHeldOnlyUntilItDiffersFromAnInterruptedOne` |
| [701](bug-701-a-shorter-rerun-doubled.md) | A rerun whose input ended early saved its events again | `TestAnInputThatEndsWithinAnInterruptedOneIsNotSavedAgain` |
| [702](bug-702-another-name-of-the-agent.md) | A rerun under another name of the agent saved events again | `TestAnAppendIsResumedUnderAnotherNameOfItsAgent` |
| [703](bug-703-a-rerun-under-sudo.md) | Root's rerun of another user's append saved events again | `TestAnAppendUnderSudoDoesNotRepeatAnotherUsersInterruptedOne` |
| [704](bug-704-a-stream-needed-tmpdir.md) | `append --stream` failed with no temporary directory | `TestAStreamNeedsNoTemporaryDirectory` |
| [705](bug-705-an-archive-in-memory.md) | An archive on tmpfs was accepted | `TestDataInMemoryIsRefusedUnlessAllowed` |
| [706](bug-706-escapes-taken-for-a-variable.md) | A `file://` URL with two escapes was refused | `TestAPathThatNeedsAShellIsRefused` |
| [730](bug-730-carried-events-passed-for-misnamed.md) | Carried events passed for misnamed events of release 0.2 | `TestP1CarriedEventsLandThoughAnotherCopysHaveLeftTheLog` |
| [731](bug-731-a-renew-undid-a-change-of-its-time.md) | A renew undid a change of its own time | `TestARenewIsNotSavedBehindAChangeOfItsOwnTime` |
| [735](bug-735-a-restored-journal-lacked-sandboxes-in-silence.md) | A restored journal lacked sandboxes in silence | `TestBug735AnImageKnowsThatItLacksASandboxWhichItsOriginalBegan` |
| [736](bug-736-a-disordered-change-of-a-dropped-sandbox.md) | A change that comes out of order misleads the record of a dropped sandbox | `TestBug736AnOlderChangeOfADroppedSandboxAltersNothing` |
| [740](bug-740-a-start-doubted-its-own-run.md) | A start that an unseen clock had dated ended its own run | `TestBug740AStartThatAnUnseenClockDatedDoesNotEndItsOwnRun` |
| [741](bug-741-a-takeover-after-a-wrong-clock.md) | After a wrong clock, changes that the old daemon saved during a takeover were passed over | `TestBug741ChangesThatTheEarlierDaemonSavedAfterTheHistoryCountAfterAWrongClock` |
| [742](bug-742-a-time-that-two-clocks-showed.md) | A bare time that two clocks showed was dated after the next change | `TestBug742ABareTimeThatASlowBootShowsAgainIsDatedByTheNextChange` |
| [743](bug-743-a-late-resize-of-an-abandoned-run.md) | A late resize was refused, with its meters, once a tracker had assumed the end of its run | `TestATrackerTakesOverTheListedSandboxes` |
| [744](bug-744-a-clock-that-only-python-saw.md) | The Python client let the agent take a wrong clock for true | `test_bug_744_a_change_by_a_clock_that_the_agent_never_saw_is_billed_at_its_true_time` |
| [745](bug-745-a-clock-that-only-the-tracker-saw.md) | A Go tracker misdates a late change by a clock that its journal never saw | `TestBug745ALateChangeByAClockThatOnlyTheTrackerSawIsBilledFromItsTrueTime` |
| [746](bug-746-no-renew-after-a-step.md) | A sandbox that starts just before a step forward gets no renew at its end | See the entry |
| [750](bug-750-an-unchecked-sign-of-life-was-a-floor.md) | A new journal's fast clock moved the events of its next boot | `TestP9ASignOfLifeByAnUncheckedClockMovesNoLaterBoot` |
| [751](bug-751-five-owners-displaced-each-other.md) | Five sealed copies of a journal never landed | `TestMoreOwnersThanMayConnectLeaveTheFirstOneToFinish` |
| [752](bug-752-a-right-clock-that-only-a-daemon-read.md) | A right clock that only a daemon read is not believed | `TestP9ALostBootGoesByARightClockThatOnlyADaemonRead` |
| [770](bug-770-a-worked-out-time-goes-by-another-clock.md) | A time that a daemon works out from a wrong clock can go by another clock | `TestP9ATimeWorkedOutFromASlowClockIsNotSilentlyTakenForAnHourLate` |
| [790](bug-790-a-repeated-take-overrules-an-assumed-end.md) | A take that is given again overrules the assumed end of its run | `TestATrackerTakesOverTheListedSandboxes` |
| [791](bug-791-a-resize-without-its-start.md) | A resize that is given before its start prolonged a dead run | `TestBug791AResizeWithoutItsStartProlongsADeadRun` |
| [800](bug-800-explain-left-a-scratch-file-open.md) | An explanation left a scratch file open | `TestP9LinesAreThoseOfTheNaiveRules` |
| [820](bug-820-hanging-up-discards-the-batch-before-damage.md) | A host that hangs up at damage loses the batch before it, again and again | `TestTheEventsBeforeADamagedOneLandBeforeTheHostReconnects` |
| [821](bug-821-faults-of-the-first-drop.md) | Faults of the first version of the drop | `TestP11` |
| [830](bug-830-a-gate-trusted-a-replaying-peer.md) | A restart gate trusted a peer that had yet to replay a change of members | `TestP1AnOldDiskWaitsForAPeerThatHasYetToReplayASwap` |
| [840](bug-840-the-first-election-was-counted.md) | The simulator counted a cell's first election | `TestTheFirstTermOutlastsALookThatFails` |
| [841](bug-841-the-checker-waited-for-a-dead-replica.md) | The checker ran out of time beside a destroyed replica | `TestManifestsAreAskedForAgainSideBySide` |
| [850](bug-850-a-stream-of-joins-froze-the-watermark.md) | A stream of joins froze the watermark | `TestAStreamOfJoinsAndLeavesDoesNotHoldTheWatermark` |
| [851](bug-851-overload-was-called-healthy.md) | Overload outlasted its cause, and was called healthy | `TestAHostWhoseBatchesDoNotLandTurnsToBacklog` |
| [860](bug-860-bare-readers-taken-for-billers.md) | Any stream without ids was taken for a biller's | `TestBug860BareReadersOfHistoryTakeTurnsAndARegisteredBillerDoesNot` |
| [880](bug-880-a-journal-took-its-own-landings-for-anothers.md) | A host that returned from a drop marked its late times as guessed | `TestBug880AJournalThatReturnsUnderANewEpochMarksNoTimeAsGuessed` |
| [895](bug-895-four-unmarked-times-under-wrong-clocks.md) | Four ways in which a wrong clock billed a wrong time with no mark | `TestP9ACorrectionByACellThatWasAheadBillsNothingInTheFuture` |
| [896](bug-896-a-retirement-that-readers-saw-as-a-drop.md) | A retirement that readers saw only as a drop | `TestP6AHostThatIsDroppedWhileItRetiresIsSeenToRetire` |
| [897](bug-897-a-busy-copy-never-took-an-epoch.md) | A busy copy never took an epoch of its own | `TestABusyCopyThatEnrolsItsOriginalsEpochGoesOnUnderItsOwn` |
| [905](bug-905-a-standby-hid-its-failures.md) | A standby hid its own failures | `TestBug905AStandbyNamesAScratchDirectoryThatFails` |
| [906](bug-906-the-trail-filled-the-scratch-disk.md) | The trail took scratch space that billing needed | `TestBug906TheTrailLeavesAFullScratchDiskToWhatBillingNeeds` |
| [907](bug-907-a-boot-of-an-ended-life-came-back.md) | A boot of an ended life came back unnoticed | `TestP9TrackedBillsAreThoseOfTheNaiveRules` |
| [915](bug-915-one-sector-lost-a-volume.md) | One bad sector lost a whole volume | `TestBug915OneBadSectorNeverLosesAWholeVolume` |
| [916](bug-916-a-cut-volume-could-not-be-copied.md) | A volume that a recovery had cut could not be copied | `TestBug916AVolumeThatWasCutAtItsDamageCanBeCopied` |
| [917](bug-917-the-scrub-skipped-a-table.md) | The scrub stopped checking a repaired volume's table | `TestBug917EachScrubMendsTheTableOfAVolumeWhoseFirstChunkWasRepaired` |
| [918](bug-918-a-repaired-volume-stayed-unpacked.md) | A repaired volume stayed unpacked | `TestBug918ALostVolumeIsPackedAgainAfterItsRepair` |
| [919](bug-919-readers-closed-each-others-volumes.md) | Readers of three volumes closed each other's after every read | `TestBug919ReadersOfManyVolumesDoNotOpenATableForEachRead` |
| [920](bug-920-silence-while-a-volume-opened.md) | A stream fell silent while a volume opened | `TestBug920AStreamHasHeartbeatsWhileAVolumeOpens` |
| [925](bug-925-a-time-corrected-past-its-append.md) | A time that was corrected to after its append had no mark | `TestP9ATimeThatIsCorrectedToAfterItsAppendIsMarked` |
| [926](bug-926-one-wrong-clock-got-two-shifts.md) | One wrong clock got two shifts | `TestP9AWrongClockThatReturnsIsShiftedAlikeBothTimes` |
| [927](bug-927-ids-before-a-welcome-were-never-read.md) | Ids that landed just before a welcome were never read | `TestP1AJournalThatGaveUpReadingIsToldToReadTheRest` |
| [928](bug-928-a-time-from-before-a-pause.md) | A caller's time from before a pause had no mark | `TestP9ATimeThatMayBeFromBeforeAPauseIsMarked` |
| [929](bug-929-times-from-before-the-first-enrolment.md) | An unchecked clock misplaced a caller's time | `TestP9ASmallStepOfAnUncheckedClockMovesNoTrueTime` |
| [935](bug-935-a-dropped-copy-undid-a-resize.md) | A dropped copy undid a resize | `TestBug935ADroppedCopyUndoesAResizeOnlyAtLevel1` |
| [936](bug-936-a-silent-host-sized-the-next-life.md) | A silent host gave its size to the name's next life | `TestP9WorkedExamples` |
| [940](bug-940-maybe-billed-after-the-recovery.md) | `maybe_billed` for events from after the recovery | `TestBug940ARestartAfterARecoveryListsOnlyMetersFromBeforeIt` |
| [960](bug-960-a-preview-outgrew-the-memory.md) | A preview of one huge tenant outgrew the memory | `TestAMillionLinesOfOneTenantStayWithinTheMemory` |
| [970](bug-970-a-page-never-passes-a-rate-limit.md) | A page never passed a webhook's rate limit | `TestAPageGetsThroughAnEndpointThatTakesOnlyAFewRequestsAtATime` |
| [1010](bug-1010-a-retry-under-a-slow-clock.md) | A retry under a slow clock landed twice with no mark | `TestP1APromptTimeThatMayBeARetryFromAnotherJournalIsMarked` |
| [1011](bug-1011-an-unshifted-stamp-after-a-recovery.md) | A wrong stamp landed uncorrected after a recovery | `TestP9AStampThatWasLeftToACopyIsMarkedIfItIsSentAfterAll` |
| [1012](bug-1012-a-lost-id-under-a-copys-epoch.md) | A lost id was not read from a copy's epoch | `TestP1ALostIDIsReadFromTheEpochThatACopyLandedItIn` |
| [1013](bug-1013-a-believed-clock-taken-for-the-latest-time.md) | A slightly slow clock was taken for the latest time | `TestP9ASlightlySlowClockDoesNotHideAWrongCorrection` |
| [1014](bug-1014-a-repeat-that-a-recovery-lets-through.md) | A copy's retry is billed again after a recovery | A limit; `TestP7ACopysRetryOfALostEventIsListedAndBillsNoTimeTwice` |
| [1020](bug-1020-a-frozen-commit-ended-only-once.md) | A standby waited behind a frozen commit | `TestBug1020AStandbyEndsAFrozenCommitThatBeganJustBeforeTheTakeover` |
| [1021](bug-1021-billed-slices-stayed-in-memory.md) | Billed slices stayed in memory | `TestBug1021ALargeBatchKeepsNoBilledSliceInMemory` |
| [1022](bug-1022-an-ignored-renew-is-not-counted.md) | A window's count `ignored` was one too low | `TestP10RowsClosedEarlyAreThoseOfTheWholeWindow` |
| [1030](bug-1030-a-volume-could-not-be-trimmed.md) | A full disk could not trim a volume | `TestBug1030ATrimFreesAFullDiskOfAVolumeWhereverItIsInterrupted` |
| [1031](bug-1031-a-biller-waited-for-other-readers-volumes.md) | A biller waited for other readers' volumes | `TestBug1031ABillerWaitsForNoOtherReadersVolumes` |
| [1050](bug-1050-usage-was-charged-into-the-future.md) | Live usage was charged into the future | `TestBug1050AnEventDatedAheadDoesNotChargeTheFuture` |
| [1051](bug-1051-bills-follow-gave-up-at-its-start.md) | `bills --follow` gave up at its start | `TestBug1051BillsFollowWaitsOutADatabaseThatFailsAtItsStart` |
| [1065](bug-1065-a-window-closed-again-differently-gave-no-410.md) | A window that closed again with other rows gave no 410 | `TestAFollowerIsToldOfAWindowThatIsClosedAgainWithOtherRows` |
| [1066](bug-1066-one-rows-500-stalled-every-tenant.md) | One row's 500 stalled every tenant | `TestARowThatAlwaysDrawsA500HoldsUpNoOtherTenant` |
| [1067](bug-1067-a-restored-state-forgot-kafkas-refused-rows.md) | A restored state forgot rows that Kafka had refused | `TestRefusedRowsAreNotForgottenWhenTheirStateIsRestored` |
| [1068](bug-1068-stripe-kept-a-row-that-had-gone.md) | Stripe kept a row that the bills no longer had | `TestASentRowThatStartingOverNoLongerGivesIsListed` |
| [1085](bug-1085-equal-meters-with-one-time-were-billed-once.md) | Equal meters with one time were billed once | Open |
| [1086](bug-1086-a-failed-relay-ended-its-hosts-sessions.md) | A failed relay ended its hosts' sessions | `TestP2RelayedEventsLandOnceWhenTheRelayFails` |
| [1087](bug-1087-a-slow-relay-stayed-in-use.md) | A slow relay stayed in use | `TestBug1087ATrunkIsOfferedOnlyWhileItIsQuick` |
| [1088](bug-1088-a-restarted-signer-forgot-revocations.md) | A restarted signer forgot revocations | `TestBug1088ARestartedSignerRemembersWhatItsListHasLost` |
| [1105](bug-1105-a-larger-binary-and-the-agents-memory.md) | A larger binary took a tracker's agent past 64 MiB | `TestATrackerOf100000SandboxesFitsInTheAgent` |
| [1115](bug-1115-waits-for-grants-held-the-watermark.md) | Waits for grants held the watermark | `TestCallsThatWaitForGrantsInTurnDoNotHoldTheBoundForEver` |
| [1120](bug-1120-a-stop-that-outlasts-the-calm.md) | A simulated stop outlasts the calm | `TestACrawlWaitsForAStopThatOutlastsTheCalm` |
| [1130](bug-1130-a-stopped-biller-rewrote-a-rivals-log.md) | A biller that was stopped as it started could corrupt a SQLite database | `TestAWriterThatIsStoppedAsItStartsLeavesARivalsLogAlone` |
| [1131](bug-1131-closing-one-database-ended-anothers-locks.md) | Closing a SQLite database ended the locks of its other users in the process | `TestClosingAFileLeavesTheLocksOfAnother` |
| [1132](bug-1132-a-recovery-overlooked-the-space-that-it-frees.md) | A recovery overlooked the space that it frees | `TestTheBytesThatACutFreesCountAsRoom` |
| [1133](bug-1133-a-standby-once-did-not-take-over.md) | A standby once did not take over | `TestAStandbyGoesOnWhenItsBillerIsKilledOrFrozen` |
| [1140](bug-1140-crowded-leaders-gave-way-for-their-own-loss.md) | Crowded leaders gave way for loss that they caused | `TestBug1140ACrowdedLeaderGivesWayOnlyIfLossDelaysItsCommits` |
| [1141](bug-1141-queries-kept-a-stalled-cell-from-catching-up.md) | Queries kept a stalled cell from catching up | `TestBug1141PollersOfAStalledCellLeaveMostOfTheLoopFree` |
| [1142](bug-1142-a-full-cell-is-slow-to-catch-up.md) | A cell at its limit is slow to catch up after an outage | Open |
| [1143](bug-1143-stripe-delivery-stands-after-a-lost-state.md) | Delivery to Stripe stood for minutes after a lost state | `TestALostStateStopsAndThenSendsExactlyWhatStripeLacks` |
| [1150](bug-1150-a-history-decided-which-meter-came-first.md) | A history decided which meter of one time came first | `TestP9MetersOfOneTimeAreEachBilledOnce` |
| [1155](bug-1155-stripe-charged-twice-under-a-changed-mapping.md) | Stripe charged twice after a lost state and a changed mapping | `TestALostStateStopsUnderAChangedMappingUnlessFromIsAfterAllThatWasSent` |
| [1156](bug-1156-a-credit-hid-sent-usage.md) | A credit hid usage that a lost state had sent | `TestInvoicesEqualTheBillsWhateverFails` |
| [1160](bug-1160-a-forgotten-sleeper-woke-with-its-namesakes-size.md) | A forgotten sleeper woke with its namesake's size | `TestBug1160AWakeThatMayBeOfAForgottenSleeperIsListed` |
| [1161](bug-1161-a-lost-early-row-changed-with-no-410.md) | A lost early row changed with no 410 | `TestBug1161AFollowerIsToldOfALostEarlyRowOfABillerThatForgot` |
| [1175](bug-1175-small-pauses-moved-an-earlier-time.md) | Small pauses moved a time from before them | `TestBoots` |
| [1176](bug-1176-a-future-time-is-marked-needlessly.md) | A future time can be marked as guessed needlessly | Open |
| [1180](bug-1180-a-read-with-no-cursor-could-expire.md) | A read with no cursor could expire | `TestBug1180AReadWithNoCursorOutlivesRetention` |
| [1181](bug-1181-a-403-that-needs-no-tls.md) | The manual promised a 403 that comes only without TLS | In its entry |
| [1182](bug-1182-a-webhook-request-one-byte-too-long.md) | A webhook request was one byte too long | In its entry |
| [1183](bug-1183-stripe-got-a-credit-twice.md) | Stripe got a credit twice after a lost state | In its entry |
| [1184](bug-1184-from-dropped-held-usage.md) | Setting `from` dropped what a lost state was holding | `TestACreditThatWentInPiecesIsGivenOnceThoughTheStateIsLostOrRestored` |
| [1185](bug-1185-an-assumed-end-preceded-the-true-one.md) | An assumed end preceded the true one | `TestBug1185AChangeWhileTheTrackerStartsIsBilledFromItsOwnTime` |
| [1190](bug-1190-a-recovery-gave-up-on-a-working-survivor.md) | A recovery gave up on a survivor that was at work | `TestBug1190ADamagedFileIsNotReadAgainForEachOfItsEntries` |
| [1191](bug-1191-a-rescue-that-worked-was-reported-as-failed.md) | A rescue that worked was reported as failed | `TestBug1191ARescueThatTakesEffectAsItsTimeRunsOutIsReportedAsDone` |
| [1215](bug-1215-a-delayed-no-preceded-the-stop.md) | A delayed no preceded the stop | In its entry |
| [2000](bug-2000-a-second-meter-of-one-time-was-lost.md) | A second meter of one time was lost | `TestP9MetersOfOneTimeAreEachBilledOnce` |
| [2001](bug-2001-workers-equal-meters-counted-once.md) | Workers' equal meters counted once | Open |
| [2002](bug-2002-a-clock-put-right-frees-time.md) | A clock that was put right freed the time since the last renew | `TestP9AClockThatIsPutRightFreesNoTime` |
| [2003](bug-2003-a-returning-sandbox-got-its-old-gpus.md) | A returning sandbox got its old GPUs | In its entry |
| [2004](bug-2004-a-reused-name-inherited-gpus.md) | A reused name inherited GPUs | In its entry |
| [2005](bug-2005-a-restart-revived-an-earlier-lifes-gpus.md) | A restart revived an earlier life's GPUs | In its entry |
| [2006](bug-2006-a-queued-resize-overtook-a-later-wake.md) | A queued resize overtook a later wake | In its entry |
| [2007](bug-2007-a-long-stall-undid-resizes.md) | A long stall undid resizes | In its entry |
| [2008](bug-2008-a-crowded-tracker-refused-its-own-history.md) | A crowded tracker refused its own history | In its entry |
| [2009](bug-2009-queued-answers-were-dropped.md) | Queued answers were dropped | In its entry |
| [2010](bug-2010-a-meter-in-a-history-revived-the-dead.md) | A meter in a history revived the dead | In its entry |
| [2011](bug-2011-a-meter-lost-its-dimensions.md) | A meter lost its dimensions | `TestTheLastDimensionsOutliveRestartsAndRewrites` |
| [2012](bug-2012-a-queued-meter-took-the-next-dimensions.md) | A queued meter took the next dimensions | In its entry |
| [2013](bug-2013-a-gateways-meters-woke-a-sandbox.md) | Meters on another host's renews woke a sandbox | `TestP9ASandboxWhoseBeginningWasDroppedIsUnresolved` |
| [2014](bug-2014-a-forced-exit-left-sandboxes-running.md) | A forced exit left sandboxes running, and exited 0 | In its entry |
| [2015](bug-2015-a-sandbox-outlived-a-forced-exit.md) | A sandbox that outlived a forced exit ran free | `TestP9ASandboxThatOutlivesAForcedExitIsChargedThroughout` |
| [2016](bug-2016-a-daemon-on-another-kernel-was-undercharged.md) | A daemon on another kernel was undercharged | In its entry |
| [2017](bug-2017-a-retry-with-other-labels-was-refused.md) | A retry with other labels was refused | In its entry |
| [2018](bug-2018-a-slow-alive-never-started.md) | A tracker with a slow `alive` never started | In its entry |
| [2019](bug-2019-record-hung-in-a-forked-child.md) | `record` hung in a forked child | In its entry |
| [2020](bug-2020-append-saved-part-of-a-bad-file.md) | Append saved part of a bad file, and named the wrong event | `TestAMistakeThatOnlyTheAgentCanFindIsNamedByItsLine` |
| [2021](bug-2021-threads-never-failed-over.md) | Threads never failed over | In its entry |
| [2030](bug-2030-an-early-invoice-hid-a-loss.md) | An invoice of rows that closed early hid a loss | `TestBug2030RowsThatCloseEarlyHaveTheirLossesAndDrops` |
| [2031](bug-2031-a-recovery-charged-a-reaped-sandbox.md) | After a recovery, a sandbox whose reap was billed ran again | `TestBug2031LaterBillsNeedNothingOfTheCellsClosedWindows` |
| [2032](bug-2032-a-lost-cell-charged-a-reaped-sandbox.md) | After `--lost-cell`, a sandbox whose reap was billed ran again | `TestBug2032AReapThatWasBilledOutlivesItsCell` |
| [2033](bug-2033-a-down-cells-usage-was-forgotten.md) | The biller deleted the last copy of a dead cell's usage | `TestBug2033NoCheckpointIsDroppedForRoomWhileACellIsDown` |
| [2034](bug-2034-a-cut-off-leader-stopped-all-bills.md) | A leader that was cut off in a write stopped all bills | `TestBug2034AStandbyGoesOnWhenItsLeaderStopsWhileStoringProvisionalRows` |
| [2035](bug-2035-frozen-provisional-rows-blocked-a-standby.md) | A frozen leader's provisional rows blocked its standby | `TestBug2035NoWindowWaitsForProvisionalRows` |
| [2036](bug-2036-an-outage-froze-provisional-rows.md) | An outage froze provisional rows for twenty times its length | `TestBug2036OnlyPreviewsThatStaySlowEarnALongRest` |
| [2037](bug-2037-lost-commits-went-unnoticed-in-a-stall.md) | Lost commits went unnoticed in a stall | `TestBug2037LostWindowsCloseAgainDuringAStall` |
| [2038](bug-2038-dropped-sizes-were-free.md) | Sizes that only a dropped claim gave were free, and not listed | `TestBug2038ASandboxThatInheritsDroppedSizesIsUnresolved` |
| [2039](bug-2039-a-long-lease-was-free.md) | A lease that outlasted retention was free, and not listed | `TestBug2039TheFirstWindowAfterRetentionSaysThatALongLeaseMayBeFree` |
| [2040](bug-2040-a-partial-restore-was-accepted.md) | A restore that lacked lines or adjustments was accepted | In its entry |
| [2041](bug-2041-a-doubt-that-spanned-an-invoice.md) | A doubt that spanned a whole invoice was not mentioned | `TestBug2041ADoubtIsNamedInEveryRangeThatItSpans` |
| [2042](bug-2042-a-dropped-cell-hid-a-drop.md) | `--drop-cell` left a host's drop off the bill | `TestBug2042ACellIsDroppedOnlyAfterTheWindowsThatItsLossesAndDropsTouch` |
| [2043](bug-2043-history-broke-explain.md) | `--history` forgot the claim of a sandbox that still ran | `TestBug2043ALifeThatAWakeGoesOnWithIsNotForgotten` |
| [2044](bug-2044-left-out-windows-counted-as-zero.md) | Windows that `--from` left out counted as zero | `TestBug2044LiveUsageSaysThatItsRangeHasWindowsThatWereLeftOut` |
| [2045](bug-2045-explain-began-inside-a-window.md) | `--explain` began inside a window | `TestBug2045ExplainCoversTheWindowsThatStartInItsRange` |
| [2046](bug-2046-a-silent-primary-stopped-followers.md) | Followers never got past a silent PostgreSQL server | `TestBug2046ASilentServerDoesNotHideTheNext` |
| [2047](bug-2047-memory-passed-without-a-warning.md) | The biller passed `--memory` with no warning | `TestBug2047MemoryOutsideTheHeapCountsForTheWarning` |
| [2050](bug-2050-free-usage-is-charged.md) | Usage that the mapping calls `unbilled` was charged | `TestUnbilledUsageIsFreeThoughAMeterPicksIt` |
| [2051](bug-2051-an-unbilled-tenant-is-charged.md) | Held usage was charged after its tenant became `unbilled` | `TestAWaitingEventGoesByTheMappingAtTheTimeOfSending` |
| [2052](bug-2052-usage-before-its-price.md) | Usage was sent with a date that no invoice covers | `TestUsageFromBeforeItsPriceWasAddedIsListedOrMoved` |
| [2053](bug-2053-a-backlog-misses-an-ended-subscription.md) | A backlog was sent to an invoice that was final | `TestABacklogIsHeldForEachCustomerWithNoOpenInvoice` |
| [2054](bug-2054-start-over-erases-kept-rows.md) | `--start-over` erased the only copy of refused rows | `TestStartingOverKeepsRefusedRowsAndListsWhatHasChanged` |
| [2055](bug-2055-a-lost-state-loses-a-credit.md) | A lost state lost most of a credit | `TestACreditThatWentInPiecesIsGivenOnceThoughTheStateIsLostOrRestored` |
| [2056](bug-2056-a-lost-state-charges-a-remainder-twice.md) | A lost state charged a remainder twice | `TestARemainderIsNotChargedAgainByANewState` |
| [2057](bug-2057-a-restored-state-loses-a-final-marker.md) | After a restored state, a window never got its final marker | `TestAFinalMarkerIsNotForgottenWhenTheStateIsRestoredToTheMiddleOfItsWindow` |
| [2058](bug-2058-kafka-plaintext-beyond-loopback.md) | Kafka's password and the bills left the machine in the clear | `TestABrokerThatTheClusterNamesNeedsTLSToo` |
| [2059](bug-2059-a-failed-empty-batch-stalls-for-good.md) | A webhook that answers 500 to `[]` got nothing else | `TestOneBadRowOrMarkerHoldsUpNoOtherWhateverTheEndpointAnswers` |
| [2060](bug-2060-a-large-marker-stalls-delivery.md) | A marker with many drops blocked all later bills | `TestAMarkerWithManyLossesAndDropsFitsAndCountsThemAll` |
| [2061](bug-2061-a-dead-http2-connection.md) | Delivery used a dead HTTP/2 connection for ever | `TestOnlyAFailureLeadsToANewConnection` |
| [2062](bug-2062-retries-keep-an-old-address.md) | Retries stayed on an old address that answered 503 | `TestOnlyAFailureLeadsToANewConnection` |
| [2063](bug-2063-a-slow-link-never-commits.md) | At 1 Mbit/s nothing was committed to Kafka | `TestAPageThatTakesTooLongIsSentInSmallerOnes` |
| [2064](bug-2064-a-rate-limit-and-one-bad-row.md) | Under a rate limit, one bad row blocked every tenant | `TestOneBadRowOrMarkerHoldsUpNoOtherWhateverTheEndpointAnswers` |
| [2065](bug-2065-a-large-bad-row-blocks-after-a-restart.md) | After a restart, a large bad row blocked every tenant | `TestOneBadRowOrMarkerHoldsUpNoOtherWhateverTheEndpointAnswers` |
| [2066](bug-2066-start-over-in-a-file-is-ignored.md) | `start-over` in a config file was accepted and ignored | `TestAFlagForOneRunIsRefusedInAFileOrAVariable` |
| [2067](bug-2067-a-request-one-byte-over.md) | A webhook request was one byte over its limit | `TestNoBatchPassesItsLimit` |
| [2070](bug-2070-retire-passed-a-restarted-host.md) | `host retire` said that a disk could be wiped, with saved events only there | `TestBug2070AListedHostThatHasRestartedSinceIsNotDone` |
| [2071](bug-2071-the-rescuer-called-a-working-host-down.md) | The rescuer called a working host down | `TestBug2071AReinstalledHostIsCalledDownOnlyAfterItsOwnWait` |
| [2072](bug-2072-a-slow-disk-was-dropped-for-ever.md) | A host with a slow disk was dropped for ever | `TestP11AHostAtWorkIsNeitherDroppedNorDeclaredLost` |
| [2073](bug-2073-a-host-was-dropped-while-copying.md) | A returning host was dropped while it copied its backlog | `TestANewEpochCarriesABacklogWithinTheBudget` |
| [2074](bug-2074-a-host-reading-its-ids-was-dropped.md) | A new host was dropped while it read its ids | `TestP11AHostIsHeardWhileItBeginsAnEpochOrReadsTheLog` |
| [2075](bug-2075-a-mass-return-deadlocked.md) | A mass return deadlocked in a small store | `TestBug2075BatchesThatWaitNeverKeepOutThoseThatTheyWaitFor` |
| [2076](bug-2076-a-late-event-jammed-a-small-store.md) | One late event in a backlog filled the store | Open |
| [2077](bug-2077-a-dropped-hosts-backlog-jams-a-small-store.md) | A dropped host's backlog fills a small store | Open |
| [2078](bug-2078-a-long-absence-holds-every-tenant.md) | A long absence holds up tenants that the host never had | Open |
| [2079](bug-2079-lost-large-packets-were-not-carried.md) | A host with a wrong MTU to the leader never shipped | `TestAHostIsCarriedIfTheLeaderHearsItsHellosAndNotItsBatches` |
| [2080](bug-2080-verify-skipped-a-whole-cell.md) | `archive verify` passed over a cell that could not be restored | `TestBug2080EachFileThatIsGoneIsNamedAndARestartMendsIt` |
| [2081](bug-2081-verify-since-missed-a-gap.md) | `verify --since` passed when its first windows were missing | `TestBug2081TheFirstWindowsOfARangeAreMissed` |
| [2082](bug-2082-a-new-reader-stopped-the-archive.md) | A new reader stopped the archive's checkpoints | `TestBug2082AReaderNeitherBringsBackOldLogNorFillsTheArchive` |
| [2083](bug-2083-a-backlog-filled-the-archive.md) | After an outage, the archiver filled a volume that had room | `TestBug2083ABacklogIsArchivedInTheRoomOfItsWindows` |
| [2084](bug-2084-a-slow-verify-blamed-a-sound-archive.md) | A slow `verify` found no usable checkpoint in a sound archive | `TestBug2084VerifyBlamesNothingWhileAnArchiverOvertakesIt` |
| [2085](bug-2085-verify-raced-the-archiver.md) | `verify` named files as missing that existed | `TestBug2085AWindowThatIsWrittenDuringAListingIsNotMissed` |
| [2089](bug-2089-an-old-cell-ignored-the-prefix.md) | Against a cell of 0.1, the list of one rack had every host | `TestBug2089ACellThatIgnoresTheChoiceOfHostsIsRefused` |
| [2090](bug-2090-a-copied-list-revoked-nothing.md) | After the manual's steps, a revoked operator still got in | `TestBug2090OnlyKeysAreClosedToOtherUsers` |
| [2091](bug-2091-the-charts-signer-could-read-bills.md) | The chart's signer could read all events and bills | `TestTheImageAndTheChart` |
| [2092](bug-2092-a-rebuilt-list-dropped-joined-hosts.md) | A rebuilt revocation list let a revoked host back | `TestBug2092ARebuiltListHasWhatEarlierJoiningCAsRevoked` |
| [2093](bug-2093-any-reader-could-close-a-cell.md) | Any reader could close an empty cell to all hosts | `TestBug2093OnlyAnOperatorOrItsOnlyBillerClosesACellToHosts` |
| [2094](bug-2094-a-full-disk-never-renewed.md) | A full disk could not renew its certificate, so it never shipped | `TestBug2094ARenewalThatCannotBeWrittenIsUsedAllTheSame` |
| [2095](bug-2095-a-slow-clock-refused-renewals.md) | A host whose clock was a day slow threw away each renewal | `TestBug2095ARenewalThatIsNotYetValidIsTakenOnceThereIsReasonToDoubtTheClock` |
| [2096](bug-2096-a-port-refused-a-process-group.md) | A loopback port refused a supplementary group, with wrong advice | `TestALoopbackPortWithNoTLSIsClosedToOtherUsers` |
| [2100](bug-2100-no-usage-while-a-host-was-away.md) | The fleet page said "No usage" while a tenant's host was away | `TestATenantsFiguresAreExactAndSayWhatTheyMayLack` |
| [2101](bug-2101-the-fleet-page-left-out-losses-and-drops.md) | The fleet page left out losses and drops | `TestATenantsFiguresAreExactAndSayWhatTheyMayLack` |
| [2102](bug-2102-billed-before-anything-was-billed.md) | The fleet page said "Billed before" the present, with nothing billed | `TestTheFleetPageSaysWhenBillingStarts` |
| [2103](bug-2103-one-open-window-while-every-cell-was-down.md) | The fleet page counted one open window while every cell was down | `TestThePagesCountAndLinkNothingThatIsDead` |
| [2104](bug-2104-a-restart-looked-like-a-slow-link.md) | An agent's restart looked like a slow link | `TestAHostThatHasJustStartedIsNotBlamedOnItsLink` |
| [2105](bug-2105-small-falsehoods-on-the-pages.md) | Five false details on the pages | In its entry |
| [2110](bug-2110-a-test-packed-what-it-then-replaced.md) | A test packed entries that it then replaced | `TestReadsSyncsAndRetentionOverlapAppends` |
| [2111](bug-2111-a-test-stopped-reading-too-soon.md) | A test stopped reading before its last events' time | `TestTheTypeScriptClient` |
| [2112](bug-2112-two-tests-got-one-port.md) | Two tests got one port | `TestBug2112NoOtherProcessGetsAPortOnWhichNothingListens` |
| [2113](bug-2113-a-busy-biller-made-no-provisional-rows.md) | A saturated biller made no provisional rows | `TestBug2113APreviewDoesNotWaitForEverForABusyBiller` |
| [2114](bug-2114-psql-beside-a-link.md) | The black-box check looked for psql beside a link | `TestBug2114TheBlackBoxCheckFindsPostgresThroughALink` |
| [2115](bug-2115-two-tests-assumed-an-order.md) | Two tests assumed the order of a race | `TestStandbyThatRetentionHasPassedGoesOnFromItsRivalsCommit` |
| [2116](bug-2116-the-billers-tests-starved-each-other.md) | The biller's tests starved each other under the race detector | In its entry |
| [2117](bug-2117-a-test-encoded-its-hello-after-dialling.md) | A test encoded a large hello after it had dialled | `TestP1AJournalWithManyRunsIsWelcomed` |
| [2118](bug-2118-a-missing-tool-skipped-tests-in-ci.md) | A missing tool skipped tests in CI | `TestBug2118AMissingToolFailsATestOnlyInCI` |
| [2119](bug-2119-the-black-box-proxy-cut-off-a-restarted-replica.md) | The black-box check's proxy cut off a restarted replica | In its entry |
| [2120](bug-2120-the-black-box-check-forgot-that-grants-outlast-their-flag.md) | Two black-box rules forgot that grants outlast their flag | In its entry |
| [2121](bug-2121-live-usage-claimed-a-time-that-it-had-not-read.md) | Live usage claimed a time that it had not read | `TestBug2121LiveUsageDoesNotPassTheReadingOfTheLastPage` |
| [2122](bug-2122-a-test-of-packing-assumed-no-election.md) | A test of packing assumed that no election comes | `TestTwoReplicasTakeWhatTheThirdHasPacked` |
| [2123](bug-2123-the-test-of-freezes-outruns-a-slow-preview.md) | Under the race detector, the test of freezes outruns its previews | `TestBug1133AStandbyGoesOnInWhicheverTransactionTheLeaderFreezes` |
| [2124](bug-2124-a-test-missed-unfinished-volumes.md) | A test missed unfinished volumes until its store was full | `TestP2CursorsOutlastPackingIntoVolumesAndKillsMeanwhile` |
| [2125](bug-2125-the-check-refused-a-repeat-that-the-manual-allows.md) | The black-box check refused a repeat that the manual allows | See the entry |
| [2126](bug-2126-the-check-refused-an-overtaken-originals-fork.md) | The black-box check refused the fork of an original that its clone had overtaken | See the entry |
| [2127](bug-2127-a-recovery-without-bills-forgot-a-resumed-cell.md) | A recovery without the bills forgot that a cell had been resumed | `TestBug2127ARecoveryWithoutTheBillsLeavesOutNoHostOfAResumedCell` |
| [2128](bug-2128-a-start-returned-before-its-renews.md) | A Go tracker's start returned before it had renewed what `Alive` vouched for | `TestATrackerGoesOnFromOneOfRelease03` |
| [2129](bug-2129-a-late-meter-after-a-wrong-clock.md) | After a wrong clock, a late meter got the latest dimensions | Open |
| [2200](bug-2200-an-outage-dropped-the-yes-after-a-no.md) | An outage dropped the yes after a no | In its entry |
| [2201](bug-2201-an-alive-that-always-says-yes-revived-the-dead.md) | An `Alive` that always says yes revived the dead | In its entry |
| [2202](bug-2202-an-early-reply-ended-a-node-process.md) | An early reply ended a Node process | In its entry |
| [2203](bug-2203-an-append-outlasted-its-timeout.md) | An append outlasted its timeout | In its entry |
| [2204](bug-2204-a-test-of-now-failed-on-a-busy-machine.md) | A test of `now` failed on a busy machine | In its entry |
| [2205](bug-2205-meters-that-aged-in-the-queue-were-lost.md) | Meters that aged in the queue were lost | `TestAChangeThatGrowsTooOldInTheQueueTakesEffect` |
| [2206](bug-2206-a-resize-behind-an-old-stop-was-refused.md) | A resize behind an old stop was refused | In its entry |
| [2207](bug-2207-the-rarest-histories-are-misbilled.md) | The rarest histories are misbilled | Open |
| [2208](bug-2208-a-meter-misses-another-hosts-dimensions.md) | A meter misses another host's dimensions | Open |
| [2209](bug-2209-a-restored-journal-renews-too-few.md) | A restored journal renews too few sandboxes | Open |
| [2210](bug-2210-a-late-resize-of-a-forgotten-run-is-refused.md) | A late resize of a forgotten run is refused | Open |
| [2211](bug-2211-a-change-sent-twice-left-a-gap.md) | A change that was sent twice left a gap in the history | In its entry |
| [2212](bug-2212-meters-on-a-wake-lost-their-dimensions.md) | Meters on a wake lost their dimensions | In its entry |
| [2213](bug-2213-an-old-change-lent-its-sets.md) | An old change lent its sets to a new one | In its entry |
| [2214](bug-2214-a-late-meter-got-the-next-runs-dimensions.md) | A late meter got the next run's dimensions | In its entry |
| [2215](bug-2215-a-no-freed-a-late-wake.md) | A no about an earlier run freed a late wake | In its entry |
| [2220](bug-2220-a-less-exact-history-doubled-meters.md) | A less exact history doubled its meters | See the entry |
| [2221](bug-2221-a-late-meter-got-a-later-resizes-dimensions.md) | A late meter got a later resize's dimensions | See the entry |
| [2222](bug-2222-a-new-client-loses-its-queue-on-an-old-agent.md) | A new client loses its queue on an old agent | In its entry |
| [2223](bug-2223-a-start-failed-before-its-cause-was-logged.md) | A start failed before its cause was logged | In its entry |
| [2224](bug-2224-time-near-a-reboot-is-wrong-and-unlisted.md) | Time near a reboot or an undated death is wrong, and unlisted | Open |
| [2225](bug-2225-a-long-history-of-one-sandbox-was-slow.md) | A long history of one sandbox took minutes | In its entry |
| [2226](bug-2226-a-fine-time-hid-equal-coarse-meters.md) | One fine time hid the next equal coarse meters | In its entry |
| [2227](bug-2227-a-test-took-a-note-for-a-renew.md) | A test took a note for a renew | In its entry |
| [2228](bug-2228-replaced-dimensions-pushed-out-the-last.md) | Replaced dimensions pushed out other sandboxes' last ones | In its entry |
| [2230](bug-2230-late-meters-revived-a-sandbox.md) | Late meters revived a sandbox that died in a forced exit | In its entry |
| [2231](bug-2231-metered-renews-leave-a-forced-reap-standing.md) | A sandbox whose renews all carry meters runs free after a forced exit | Open |
| [2232](bug-2232-a-renew-charges-the-time-a-machine-was-off.md) | A renew after a forced exit charges the time that the machine was off | Open |
| [2233](bug-2233-a-full-file-forgot-every-change-of-dimensions.md) | A full file forgot every change of dimensions | In its entry |
| [2234](bug-2234-a-full-disk-forgets-sleepers-dimensions.md) | A full disk and a restart forget the dimensions of sandboxes that had just stopped | See the entry |
| [2235](bug-2235-a-meter-within-a-lease-overrules-a-forced-reap.md) | A late meter within a lease overrules a forced reap | Open |
| [2236](bug-2236-a-check-forbade-a-documented-refusal.md) | A fault test forbade a refusal that the manual requires | See the entry |
| [2237](bug-2237-an-uptime-hid-equal-coarse-meters.md) | An uptime hid equal coarse meters | See the entry |
| [2238](bug-2238-a-float-uptime-left-changes-out.md) | A float uptime left changes out of a history | See the entry |
| [2239](bug-2239-an-exception-from-alive-is-a-yes.md) | An exception from `alive` counts as a yes | Open |
| [2240](bug-2240-a-resize-before-alive-answered-was-refused.md) | A resize was refused while `Alive` had yet to answer | See the entry |
| [2241](bug-2241-a-restart-after-the-fence-doubled-floats.md) | An agent's restart doubled the meters of a history with float uptimes | Open |
| [2242](bug-2242-go-renewed-a-history-before-it-asked-alive.md) | Go renewed a history before it asked `Alive` | See the entry |
| [2243](bug-2243-a-search-with-only-an-end-was-short.md) | A search with only an end was short | See the entry |
| [2244](bug-2244-a-replay-gave-a-late-meter-later-dimensions.md) | A replay gave a late meter later dimensions | See the entry |
| [2245](bug-2245-a-slow-alive-frees-a-daemons-absence.md) | In Go, a slow `Alive` can free a daemon's absence | Open |
| [2246](bug-2246-one-passing-no-frees-a-daemons-absence.md) | One passing no at a tracker's start frees the daemon's absence | Open |
| [2250](bug-2250-a-mistyped-db-billed-everything-again.md) | A mistyped `--db` billed everything again | In its entry |
| [2251](bug-2251-an-upgrade-shut-a-reading-role-out.md) | An upgrade shut a reading role out | `TestBug2251ARoleThatReadsTheBillsGoesOnAfterAnUpgrade` |
| [2252](bug-2252-a-restart-misbilled-a-long-runner.md) | After a restart, a late change of a long runner was billed wrongly | In its entry |
| [2253](bug-2253-a-follower-stayed-on-a-stale-standby.md) | A follower stayed on a stale standby | `TestBug2253AFollowerUsesAStandbyOnlyWhileNoPrimaryAnswers` |
| [2254](bug-2254-live-usage-dropped-proven-time.md) | Live usage dropped time that renews proved | `TestBug2254LiveUsageHasTheTimeThatHiddenRenewsProve` |
| [2255](bug-2255-live-usage-lacked-closed-windows.md) | Live usage lacked closed windows in a failover | `TestBug2255LiveUsageLacksNoClosedWindowInAFailover` |
| [2256](bug-2256-an-added-cells-loss-was-on-no-bill.md) | An added cell's loss was on no bill | `TestBug2256ACellWithALossInAClosedWindowCannotBeAdded` |
| [2257](bug-2257-a-restart-beside-a-dead-cell-ended-live-usage.md) | A restart beside a dead cell ended live usage | `TestBug2257ABillerThatStartsBesideASilentCellServesLiveUsage` |
| [2258](bug-2258-a-slow-clock-shortened-a-lost-cells-loss.md) | A slow clock shortened a lost cell's loss | `TestBug2258ALostCellsLossLastsToTheOtherCellsPresent` |
| [2259](bug-2259-a-standby-forgot-its-doubts.md) | A standby forgot its own doubts | `TestBug2259AStandbyThatLacksRenewsTakesTheLeadersStateOrListsThem` |
| [2260](bug-2260-a-recovery-forgets-an-early-reap.md) | A recovery forgot a reap in a row that closed early | `TestBug2260AReapInARowThatClosedEarlyOutlivesItsCell` |
| [2261](bug-2261-a-copy-shares-its-originals-position.md) | A copy of a billing database shares its original's position | Open |
| [2262](bug-2262-a-frozen-biller-keeps-sqlites-lock.md) | A frozen biller keeps SQLite's lock | Open |
| [2263](bug-2263-a-transcript-needed-its-lost-cell.md) | A transcript with a late event needed its lost cell | `TestBug2263ALateChangeAmongSavedRenewsOutlivesItsCell` |
| [2264](bug-2264-the-advised-from-billed-early-rows-twice.md) | The advised `--from` billed early rows twice | `TestBug2250ANewDatabaseDoesNotBillAgainInPlaceOfAnother` |
| [2270](bug-2270-abandoned-pieces-refuse-a-sound-database.md) | Abandoned pieces of lines made a sound database be refused | `TestBug2270AbandonedPiecesOfAClosedWindowAreNoContradiction` |
| [2271](bug-2271-a-restart-overwrites-provisional-rows.md) | A restart beside a dead cell overwrote the provisional rows | `TestBug2271ARestartBesideASilentCellKeepsTheProvisionalRows` |
| [2272](bug-2272-a-restore-without-both-tables-of-lines.md) | A restore that lacked both tables of lines was accepted | `TestBug2272ARestoreWithoutBothTablesOfLinesIsRefused` |
| [2273](bug-2273-an-upgraded-late-database-lists-nothing.md) | Bugs 2038 and 2039 remained in a database that release 0.4.0 began | `TestBug2273ADatabaseThatAnEarlierReleaseBeganAfterRetentionGetsItsDoubts` |
| [2274](bug-2274-a-dropped-cells-returning-host-was-misbilled.md) | A host that returned to a dropped cell was billed twice, or not at all | `TestBug2274AResumedCellsHostAdjustsWhatItsLeaseWasCharged` |
| [2275](bug-2275-a-mistyped-standby-begins-a-second-database.md) | A standby with a mistyped `--db` begins a second database | Open |
| [2276](bug-2276-a-restore-forgot-a-resumed-cell.md) | A restore forgot that a cell had been resumed | `TestBug2274AResumedCellsHostAdjustsWhatItsLeaseWasCharged` |
| [2277](bug-2277-a-graft-loses-some-counts.md) | After a recovery, a window's counts can lack the tenants that closed early | Open |
| [2280](bug-2280-a-cell-was-resumed-past-a-loss.md) | A cell was resumed past a loss, or past deleted events | `TestBug2280ACellIsNotResumedPastALossOrDeletedEvents` |
| [2281](bug-2281-a-restore-forgets-a-resumed-cell-that-is-slow.md) | A restore forgets a resumed cell that is slow to answer | Open |
| [2282](bug-2282-the-test-of-freezes-starved-its-own-billers.md) | The test of freezes starved its own billers | `TestBug1133AStandbyGoesOnInWhicheverTransactionTheLeaderFreezes` |
| [2283](bug-2283-a-frozen-biller-kept-its-snapshot.md) | A frozen biller kept its snapshot for ever | `TestBug2283PostgreSQLEndsEachTransactionThatABillerFreezesIn` |
| [2284](bug-2284-a-busy-writer-frees-nothing.md) | A writer that is never idle frees no pages | Open |
| [2285](bug-2285-a-cell-under-add-cell-could-not-be-lost.md) | `--lost-cell` hung if the cell was still under `add-cell` | `TestBug2285ACellCanBeLostWhileItIsStillToBeAdded` |
| [2286](bug-2286-a-silent-store-passed-for-a-dropped-cell.md) | Any silent `--store` passed for a dropped cell | `TestBug2286OnlyADroppedCellsOwnAddressMayBeSilent` |
| [2287](bug-2287-an-added-cells-drop-was-on-no-bill.md) | An added cell's dropped host was on no bill | Open |
| [2288](bug-2288-a-restore-with-later-progress.md) | A restore with a newer `closed_tenants` was accepted | `TestBug2288ARestoreWithLaterProgressOfItsTenantsIsRefused` |
| [2289](bug-2289-a-lost-cell-takes-what-was-read.md) | `--lost-cell` discards what was read beyond the last checkpoint | Open |
| [2290](bug-2290-a-recovery-forgot-a-resumed-cell.md) | A recovery forgot that a cell had been resumed | `TestBug2290ACellThatIsRestoredFromBeforeItWasResumedTakesHosts` |
| [2291](bug-2291-a-failover-left-a-position-behind.md) | A failover of PostgreSQL left a position behind | See the entry |
| [2292](bug-2292-a-recovery-undid-another-databases-drop.md) | A recovery undid another database's drop | `TestBug2292ARecoveryKeepsTheDropThatAnotherDatabaseMade` |
| [2293](bug-2293-lost-cell-waited-for-a-cell-dropped-long-ago.md) | `--lost-cell` waited for a cell that was dropped long ago | `TestBug2293ALostCellsAddressDoesNotPassForACellWithNone` |
| [2294](bug-2294-a-new-cell-passes-for-a-lost-one.md) | A new cell at a lost cell's address passes for it after a restore | Open |
| [2300](bug-2300-a-state-and-mapping-restored-together.md) | A Stripe state and mapping that were restored together charged twice | `TestAStateThatIsRestoredWithItsMappingChargesNothingTwice` |
| [2301](bug-2301-a-half-sent-row-after-a-lost-state.md) | A half-sent row was charged wrongly after a lost state | `TestAHalfSentRowIsChargedOnceThoughTheStateIsLost` |
| [2302](bug-2302-a-settled-credit-is-given-again.md) | A credit that was refunded and settled was given again | `TestACreditKeepsItsIdWhileItIsSentInPieces` |
| [2303](bug-2303-one-unreadable-customer-stalls-stripe.md) | A lasting server error for one customer stalled all of Stripe's | `TestACustomerThatCannotBeReadHoldsUpNoOther` |
| [2304](bug-2304-start-over-hides-changed-rows.md) | After `--start-over`, changed and vanished rows were silent | `TestStartingOverKeepsRefusedRowsAndListsWhatHasChanged` |
| [2305](bug-2305-two-databases-share-ids.md) | A second billing database's rows were dropped as repeats | Open |
| [2306](bug-2306-a-state-lost-with-its-witness.md) | A Stripe state that is lost with its witness can charge twice | Open |
| [2307](bug-2307-remapping-strands-rounded-usage.md) | Converting held events again left out windows that had rounded to nothing | `TestWindowsThatRoundedToNothingFollowTheMappingToo` |
| [2308](bug-2308-a-settled-difference-is-sent.md) | A difference that was settled was sent too | `TestSettlingADifferenceDropsTheAmountThatItsIdWasListedWith` |
| [2309](bug-2309-two-new-deliveries-share-ids.md) | Two new deliveries sent the same ids to one topic | `TestASecondDatabaseNeedsAPrefixThoughTheFirstHasSentNothing` |
| [2310](bug-2310-paused-usage-is-sent-on-resuming.md) | Usage from a subscription's pause was sent with a date that no invoice covers | `TestUsageFromAPauseThatTheDeliveryNeverSawIsListedOrMoved` |
| [2311](bug-2311-recovery-refunds-what-was-rightly-sent.md) | Recovering from a lost state refunded usage that Stripe rightly had | `TestASentRowThatIsNowSettledOrBeforeFromMakesNoDifference` |
| [2312](bug-2312-a-bad-tenant-fills-a-page.md) | One tenant that fills a page and draws 500 blocks the others | `TestABadTenantThatFillsTheFirstPageHoldsUpNoOther` |
| [2313](bug-2313-a-settled-row-was-charged-again.md) | A settled row is charged again after a lost state | In its entry |
| [2314](bug-2314-a-removed-line-holds-later-usage.md) | A remainder of a removed line holds later usage | `TestTheRemainderOfALineThatHasLeftTheMappingHoldsUpNoLaterUsage` |
| [2315](bug-2315-usage-was-moved-across-a-free-trial.md) | Late usage was moved out of a free trial, or into it | `TestNoUsageIsMovedOutOfAFreeTrialOrIntoIt` |
| [2316](bug-2316-batches-outlasted-a-gateway.md) | Batches that outlasted a gateway's timeout never arrived | `TestBatchesThatOutlastAGatewayGetSmaller` |
| [2317](bug-2317-retry-after-was-cut-short.md) | A long `Retry-After` was cut short | `TestALongRetryAfterIsObeyed` |
| [2318](bug-2318-a-subject-had-control-characters.md) | A bill's `subject` had control characters | `TestASubjectHasNoCharacterThatCloudEventsForbids` |
| [2319](bug-2319-a-new-topic-got-only-later-rows.md) | A Kafka topic that was made again got only later rows | `TestATopicThatIsMadeAgainIsAnotherDestination` |
| [2320](bug-2320-kafka-topics-could-lose-rows.md) | A topic's settings could lose rows or the place | `TestACompactedTopicGetsNoRows` |
| [2321](bug-2321-a-webhooks-state-went-back-with-the-bills.md) | A webhook misses changed rows if its state goes back with the bills | Open |
| [2322](bug-2322-a-settled-event-was-forgotten.md) | A settled event that Stripe had was forgotten | `TestAnUnansweredEventThatWasSettledBeforeTheBackupIsNotRefunded` |
| [2323](bug-2323-verify-failed-on-an-expired-cell.md) | `archive verify` failed for good once all of a cell's windows had expired | `TestAllOfACellsWindowsPassForExpiredOnlyIfTheyAreOldAndNotAskedFor` |
| [2324](bug-2324-restart-stops-a-sound-state.md) | A restart stopped with `state_lost` if two databases billed one customer | `TestARestartGoesOnThoughAnotherDatabaseBillsTheSameCustomer` |
| [2325](bug-2325-rate-limit-shrinks-batches.md) | A limit on the rate that answered 503 shrank a webhook's batches to one row | `TestOnlyASlow502Or503MakesBatchesSmaller` |
| [2326](bug-2326-verify-passes-with-no-manifest.md) | `archive verify` passed a day-old archive that had lost every manifest | `TestAnOldArchiveWithNoManifestPassesOnlyIfALifecycleRuleExplainsThat` |
| [2327](bug-2327-a-key-that-reads-no-invoices.md) | With a key that read no invoices, the end of a short first period missed its invoice | `TestAKeyThatMayNotReadInvoicesIsNamedEarlyAndCostsNothingOnceMended` |
| [2328](bug-2328-a-correction-by-hand-is-undone.md) | A difference that was corrected in the meter and settled was undone | `TestADifferenceThatWasCorrectedInTheMeterAndSettledIsNotUndone` |
| [2329](bug-2329-a-difference-crosses-a-trial.md) | A difference was moved out of a free trial, or into one | `TestADifferenceThatMayBeOfAFreeTrialIsOnlyListed` |
| [2330](bug-2330-a-queued-difference-is-deducted-twice.md) | A queued difference that was settled was deducted twice | `TestAQueuedDifferenceThatWasSettledIsDeductedOnce` |
| [2331](bug-2331-a-paused-trial-is-charged-after-a-lost-state.md) | After a lost state, a trial that ended in a pause was charged | `TestADifferenceOfATrialThatEndedInAPauseIsOnlyListed` |
| [2332](bug-2332-a-settled-unproven-total-is-asked-for-again.md) | A settled `unproven` total was asked for again | `TestASettledUnprovenTotalIsDeductedOnceByAnyLaterState` |
| [2333](bug-2333-a-slow-outage-shrinks-a-webhooks-batches.md) | An outage with slow errors shrank a webhook's batches to one row | `TestBatchesAreWholeAgainAfterEachSlowOutageWhateverLimitsTheRate` |
| [2334](bug-2334-an-earlier-subscriptions-trial-was-charged.md) | The free trial of an earlier subscription was charged | `TestNoUsageIsMovedOutOfTheFreeTrialOfAnEarlierSubscription` |
| [2335](bug-2335-equal-unproven-amounts-shared-an-id.md) | A second `unproven` amount of the same size was never listed | `TestTwoEqualUnprovenAmountsAreBothListed` |
| [2336](bug-2336-a-stopped-copy-kept-its-old-time.md) | A copy of a stopped Stripe state charged usage that had been settled since | `TestNothingIsChargedTwiceOrLostInSilenceWhateverIsSettledAroundALoss` |
| [2337](bug-2337-a-changed-amount-dropped-waiting-usage.md) | A change to a meter's amount dropped its waiting usage | `TestWaitingUsageIsBilledByTheAmountThatReplacesItsOwn` |
| [2338](bug-2338-a-backlog-went-by-the-old-mapping.md) | A backlog went to Stripe by the mapping from before an edit | `TestAnEditStopsABacklogThatIsBeingSent` |
| [2339](bug-2339-held-events-lacked-a-new-dimension.md) | Held events were sent without a meter's new dimension | `TestAWaitingEventIsSplitByANewDimension` |
| [2340](bug-2340-a-topic-became-compacted-unnoticed.md) | A running delivery did not notice that its topic had become compacted | `TestATopicThatBecomesCompactedGetsNoMoreRows` |
| [2341](bug-2341-a-bad-row-after-a-restart-stalled-a-webhook.md) | One bad row after a restart stalled a webhook | `TestABadRowIsSetAsideThoughItIsTheFirstAfterARestart` |
| [2342](bug-2342-a-bad-first-row-stalls-a-webhook.md) | A bad first row stalls a webhook with one tenant | Open |
| [2343](bug-2343-late-usage-of-a-free-trial-is-charged.md) | Usage of a free trial is charged if it is reported after the trial | Open |
| [2344](bug-2344-another-products-trial-held-paid-usage.md) | The trial of another product held paid usage | `TestPaidUsageIsMovedDespiteTheTrialOfAFlatPrice` |
| [2345](bug-2345-an-unchanged-mapping-stalled-delivery.md) | A mapping that was rewritten unchanged stalled delivery | `TestRewritingTheSameMappingDelaysNothing` |
| [2346](bug-2346-a-rename-charged-an-unrelated-meter.md) | Renaming a meter charges its waiting lines to an unrelated new meter | Open |
| [2347](bug-2347-held-usage-is-lost-when-its-amount-changes.md) | Usage that is held as `no_meter` is lost when its meter's amount changes | Open |
| [2348](bug-2348-an-old-waiting-event-ignores-a-new-unit.md) | An event that release 0.4.0 left waiting ignores a new unit | Open |
| [2350](bug-2350-another-users-rerun-saved-twice.md) | Another user's rerun of an interrupted append saved events twice | `TestAnotherUsersRerunOfAnInterruptedAppendSavesEachEventOnce` |
| [2351](bug-2351-a-disk-in-memory-passed.md) | A disk in memory passed for a disk | `TestADeviceInMemoryIsFoundUnderOtherDevices` |
| [2352](bug-2352-a-container-had-no-witness.md) | In a container, a rolled-back journal lost events in silence | `TestP1AJournalWhoseDefaultWitnessesDoNotLastIsRefused` |
| [2353](bug-2353-a-restored-journal-lacked-sandboxes.md) | A restored journal retired with sandboxes running | Open |
| [2354](bug-2354-a-restored-journal-misdated-stops.md) | After a reboot, a restored journal misdated stops | `TestP9ARestoredJournalEndsSandboxesWhenItsOriginalLastRan` |
| [2355](bug-2355-an-unseen-wrong-clock-is-believed.md) | A wrong clock that no journal saw is believed | Open |
| [2356](bug-2356-an-unrecorded-wrong-clock-is-believed.md) | A wrong clock that the disk could not record is believed | `TestP9AWrongClockThatTheDiskCouldNotRecordIsNotBelieved` |
| [2357](bug-2357-a-true-time-is-moved-with-no-mark.md) | A true time that seems to be in the future is moved with no mark | `TestP9ATimeThatWasMovedBackIsMarkedOnceAPauseIsFound` |
| [2358](bug-2358-a-retry-ships-after-the-log-expired.md) | A retry lands twice if its first try has left the log | `TestP1AMeterWhoseFirstTryMayHaveLeftTheLogIsMarked` |
| [2359](bug-2359-a-new-event-is-taken-for-an-equal-one.md) | A new event is taken for another journal's equal one | Open |
| [2360](bug-2360-a-rewrite-gives-up-unreadable-events.md) | A rewrite gives up events that were unreadable for a minute | `TestP1ACorrectionKeepsEventsThatCannotBeRead` |
| [2361](bug-2361-a-damaged-copy-lands-its-run-again.md) | A damaged copy can land events again after the log has expired | Open |
| [2362](bug-2362-some-forced-reaps-stand.md) | Some forced reaps stand, though their sandboxes ran on | Open |
| [2363](bug-2363-a-forced-exit-charges-a-moved-sandbox.md) | A forced exit charged a sandbox that had moved and ended | `TestP9AForcedExitProvesNothingOfASandboxThatHasMoved` |
| [2364](bug-2364-a-replayed-queue-is-moved.md) | A long queue that is replayed while cut off is moved | `TestALongQueueThatIsRetriedAfterAStartKeepsItsTimes` |
| [2365](bug-2365-a-stuck-reading-is-not-dropped.md) | A disposable host whose reading of the log is stuck is not dropped | `TestP11ADisposableHostThatCannotReadTheLogIsDropped` |
| [2366](bug-2366-a-full-disk-deleted-what-a-recovered-cell-lacked.md) | A full disk deleted events that a recovered cell lacked | `TestP1AFullDiskKeepsWhatARecoveredCellLacks` |
| [2367](bug-2367-a-hung-sync-was-never-dropped.md) | A disposable host with a hung sync was never dropped | `TestP11OnlyADisposableHostFallsSilentWhileItsSyncHangs` |
| [2368](bug-2368-an-agent-swept-its-own-witnesses.md) | An agent deleted its own witnesses, and then refused to start | `TestOnlyLongUnusedWitnessesOfJournalsAreSwept` |
| [2369](bug-2369-an-adopter-needed-no-witness.md) | An adopter opened a journal that had lost its witnesses | `TestP1AnAdopterIsRefusedIfTheAgentsDefaultWitnessesAreGone` |
| [2370](bug-2370-a-full-disk-and-a-restart-refused-the-queue.md) | After a full disk and a restart, the events that had waited were refused | `TestP1EventsThatWaitedForRoomAreTakenAfterARestart` |
| [2371](bug-2371-a-full-copy-on-write-disk.md) | A journal on a full copy-on-write disk does not open | Open |
| [2372](bug-2372-a-clone-reaps-a-shared-sandbox.md) | A clone reaps a sandbox that it shares with its running original | `TestP9ACloneLeavesASandboxThatItsOriginalWoke` |
| [2373](bug-2373-a-quiet-originals-copy-misdates-stops.md) | The copy of a quiet original misdates stops with no mark | `TestP9TheCopyOfAQuietOriginalMarksStopsThatItCannotDate` |
| [2380](bug-2380-going-back-after-a-full-disk.md) | An agent that went back to 0.4.0 after a full disk billed retries twice | `TestP1EventsThatWaitedForRoomAreTakenAfterARestart` |
| [2381](bug-2381-the-rescuer-advised-a-flag-that-it-lacks.md) | The rescuer advised a flag that it lacks | `TestAJournalThatHasLostItsWitnessesIsRefusedWithACommandThatAdoptsIt` |
| [2382](bug-2382-a-clone-inherits-from-a-dropped-original.md) | A clone inherits from an original that became disposable | Open |
| [2383](bug-2383-a-disposable-clone-stalls.md) | A disposable host's clone can need an operator | Open |
| [2384](bug-2384-an-assumed-wake-took-a-sandbox-back.md) | An assumed wake took back a sandbox that had moved | See the entry |
| [2400](bug-2400-the-rescuer-sealed-another-cells-journal.md) | The rescuer sealed a namesake's journal that had never enrolled | `TestBug2400AJournalThatNeverEnrolledMustBeTheOneThatTheCellHeardFrom` |
| [2401](bug-2401-a-lone-variable-reached-two-services.md) | A lone `PLIMSOLL_RETAIN` reached both the store and the archiver | `TestASettingNeverTakesAnotherCommandsMeaning` |
| [2402](bug-2402-a-nameless-host-could-read-all-events.md) | A host's certificate with no name could read every host's events | `TestBug2402AHostWithNoNameHasNoRole` |
| [2403](bug-2403-the-rescuer-retired-an-unsealed-disk.md) | The rescuer retired a read-only disk on a word that nobody gave | `TestP6RescueLandsADiskThatCanOnlyBeRead` |
| [2404](bug-2404-a-damaged-list-stopped-a-joined-host.md) | A damaged revocation list stopped a joined host from starting | `TestBug2404AJoinedHostStartsWithADamagedRevocationList` |
| [2405](bug-2405-another-user-posed-as-a-replica.md) | Another user could pose as a stopped replica on loopback (partly fixed) | Open |
| [2406](bug-2406-a-list-of-another-issuer-passed.md) | The biller took a PostgreSQL certificate whose issuer had no revocation list | `TestBug2406AListOfAnotherIssuerVouchesForNothing` |
| [2407](bug-2407-the-charts-signer-forgot-revocations.md) | The chart's signer forgot revocations | `TestBug2407ASignerWithNowhereToKeepItsRevocationsDoesNotStart` |
| [2408](bug-2408-a-recovery-skipped-its-bills.md) | A recovery could be confirmed with step 5 left out | `TestBug2408ARecoveryOfABilledCellIsNotConfirmedWithoutItsBillsByMistake` |
| [2409](bug-2409-an-old-loss-excused-billed-events.md) | After a recovery, adopting a disk again landed nothing and stalled nothing | `TestBug2409ALossFromBeforeARecoveryExcusesNoEventThatWasBilledAfterIt` |
| [2410](bug-2410-hosts-shipped-to-an-ended-life.md) | Hosts shipped to replicas that a recovery had replaced | `TestBug2410AHostShipsNothingToALifeThatAConfirmedRecoveryHasEnded` |
| [2411](bug-2411-cell-add-never-gave-up.md) | `cell add` never gave up on a replica that died while it copied | `TestBug2411CellAddEndsIfTheNewReplicaDiesWhileItCopies` |
| [2412](bug-2412-a-dropping-database-billed-twice.md) | A recovery with the database that had dropped the cell billed events twice | `TestBug2412TheDatabaseThatDroppedACellSaysNothingOfItsLaterEvents` |
| [2413](bug-2413-a-renewing-host-was-called-turned-away.md) | `status` said that a host which had renewed was turned away | `TestOpenStreamsEndWhenTheirCAIsDroppedOrTheirCertificateExpires` |
| [2414](bug-2414-a-replica-speaks-for-another-port.md) | A replica can speak for another port of its machine (open) | Open |
| [2415](bug-2415-the-packaged-store-file-was-refused.md) | The packaged file of a replica was refused with max-bytes | `TestBug2415EachPackagedFileTakesItsServicesFlagWithTwoMeanings` |
| [2416](bug-2416-an-adoption-hung-in-a-mass-return.md) | `host adopt` hung during a mass return | Open |
| [2417](bug-2417-any-alert-was-a-refused-certificate.md) | Any TLS alert marked a joined host's certificate as refused | `TestBug2417AnAlertThatIsNotAboutTheCertificateIsNoRefusalOfIt` |
| [2418](bug-2418-ready-with-a-bad-tls-directory.md) | A service with only `--health-listen` was ready with a bad TLS directory | `TestBug2418AServiceWithNoMetricsIsNotReadyWhileItsTLSDirectoryDoesNotLoad` |
| [2419](bug-2419-a-range-hid-a-reseal.md) | `read --from` gave a resealed window without being asked | `TestAResealedWindowIsReadOnlyOnRequest` |
| [2420](bug-2420-late-meters-passed-for-a-jam.md) | A connected host's late meters passed for a jam | `TestBug2420LateEventsOfAConnectedHostAreNoJam` |
| [2421](bug-2421-ending-a-jam-moves-promised-times.md) | Ending a jam moved granted and held events | `TestBug2421AJamMovesNoEventThatWasPromisedItsTime` |
| [2425](bug-2425-a-host-refuses-appends-while-it-leaves-a-jam.md) | A host refused appends while it left a jam | `TestBug2425AHostSavesAndKeepsItsPromisesWhileItLeavesAJam` |
| [2426](bug-2426-a-gate-trusted-an-older-replaying-peer.md) | A restart gate trusted a replaying peer of release 0.3 | `TestBug2426AnOldDiskWaitsForAReplayingPeerOfAnEarlierRelease` |
| [2427](bug-2427-retired-before-the-archive-had-it.md) | `host retire` let a disk be wiped before the archive had its events | `TestBug2427RetiringAHostWaitsUntilTheArchiveHasItsEvents` |
| [2428](bug-2428-a-new-client-took-a-strays-cell.md) | A new journal or database took a stray replica's cell | Open |
| [2429](bug-2429-flapping-hosts-spared-a-dead-one.md) | Four flapping hosts kept a dead one from being dropped | `TestBug2429FlappingHostsDoNotSpareADeadOneForGood` |
| [2430](bug-2430-a-tiny-reserve-for-good.md) | A replica that started on a nearly full disk kept a tiny reserve | `TestBug2430TheReserveGrowsOnceTheDiskHasRoom` |
| [2431](bug-2431-retire-believed-a-cell-in-recovery.md) | `host retire` believed a cell that was being recovered | `TestBug2431RetireCallsNoDiskSafeToWipeDuringARecovery` |
| [2432](bug-2432-an-adoption-leaves-out-billed-events.md) | An adoption leaves out events that were billed before a recovery | Open |
| [2440](bug-2440-a-trailing-host-never-left-its-jam.md) | A host with a slow clock or a long grace never left its jam | `TestBug2440AHostWithALongGraceLeavesItsJam` |
| [2441](bug-2441-a-client-took-its-own-cell-for-a-stray.md) | A client took its own cell for a stray | `TestBug2441OnePresentMemberIsEnough` |
| [2450](bug-2450-a-client-with-a-deadline-stayed-on-a-frozen-server.md) | A client with a deadline stayed on a frozen server | `TestCallsThatTheirCallerEndsReachEveryServerInTurn` |
| [2451](bug-2451-a-range-with-no-start-was-read-in-part.md) | `read --to` exported a part of its range, and exited 0 | `TestARangeWithNoStartIsRefusedOnceRetentionHasCutIt` |
| [2452](bug-2452-a-range-named-no-losses.md) | An exported range named no losses or drops | `TestARangeNamesItsLossesAndDrops` |
| [2453](bug-2453-python-took-a-refusal-for-an-outage.md) | Python reported an append of 70 MB as `unavailable` | `test_bug_2453_a_refusal_that_cuts_the_body_short_is_reported` |
| [2454](bug-2454-a-cancelled-poll-left-a-healthy-server.md) | A cancelled long poll left a healthy server for a frozen one | `TestAPollThatItsCallerEndsLeavesOnlyAFrozenBiller` |
