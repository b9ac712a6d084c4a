# The tests of stalls, on the first release

A test that has never failed may check nothing. So each test of a needless stall was run against release
0.1 (4b87019): with its binary, or copied into its source, with empty fields for what its types lack.

A failure alone shows little. Six tests first failed before they reached their fault, on a new flag, the new ship
protocol or the page's title. Those marked * were run again without that step.

| Stall | Test | On the release |
| --- | --- | --- |
| Addresses behind a NAT | `AHostBehindANAT…` | It never connects. |
| No descriptors | `AnAgentGoesOnOnce…`, `ReplicasGoOnOnce…` | The journal needs a restart; the watermark stops. |
| Hosts that have left | `HostsThatHaveLeftCost…`, on the old call | 80,332 allocations against 142 |
| A reader pins retention | `AStoppedBillerThatPins…` | No metric names it. |
| A read-only database | `AReadOnlySessionIsNotKept` | SQLSTATE 25006 |
| PgBouncer | `BillingThroughATransactionPooler` | SQLSTATE 42P05 |
| An autoscaler | `P6HostsThatAnAutoscalerStops…` | The flag does not exist. |
| Stalled uploads and readers | `AStalledUpload…`, `ABodyThatNeverEnds…`, `StalledPageReaders…` | 503; no answer; 503 |
| Damage past retention | `DamagePastRetention…` | It cannot be built there. Seed 7223117 of the release's own simulation fails. |
| Reboots during a copy | `P1RebootsDuringACopy…` | Nothing more is billed. |
| A frozen or distant leader | `P4AQueryOutlives…`, `DistantReplicas…` | The queries fail. |
| A NUL in a meter's name | The `jsonb` query of `Databases` | SQLSTATE 22P05 |
| Certificates | `CheckConfigGives…`, `TheExpiryMetric…`, `P8AnExpiredCertificate…` | No cause; a year for two days; no cause |
| A machine changes cells | `HostsPassOver…`, `AStreamFollows…` | "The cursor belongs to another cell" |
| Replaced replicas | `AnAgentGivenOneAddress…`, `AStreamLearns…` | The reader stops. |
| Nothing reads the logs | `ServicesWorkAndStop…` | The agent never enrols, or dies. |
| A stopped biller | `ThePageNamesAStoppedBiller…`*, `alerts_test.yml` | "Keeping up"; no alert |
| A retired host is put back | `ARetiredHostThatIsPutBack…`; the end of `P6AGoDaemonRetires…`* | No series; `WaitEnrolled` gives nil. |
| Slow disks at an election | `WindowsCloseWhenTheLeaderDies…` | No leader in a minute |
| Slow disks at a welcome or a query | `P8AHostConnectsToAStore…`, `P7AWindowQueryWaits…` | The store is not named; the query fails. |
| A thin link | `P8AHostWhoseBlockIsSlow…` | The host is `unreachable`. |
| A host's slow disk | `P8AHostsSlowDiskIsNamed` | It is not named. |
| A return larger than the store | `AReturnLargerThanTheStoreDrains` | It never drains. |
| A stale page | `ThePageSaysSinceWhen…`*, `OnePartOfThePage…`*, `ThePageShowsARecoveredCells…` | No time; "Keeping up"; "No answer" |
| Fifty hosts down | `EveryHostAndWindow…`* | One is named. The checks of keys, phones and zones come after that. |
| The biller's certificate expires | `TheBillerOutlastsItsCertificate`* | No more windows close. |
| The agent's unit | `packaging/check.sh` | Both lines that it looks for are missing. |
| Exported ids after a recovery | `P1AnExportedIDNames…` | One id names two events. |

`AFollowerWhoseDiskHasHungSendsAQueryElsewhere` passes there, as it should: it keeps the longer
waits from going too far.
