# Grants after a recovery, and what the checks found

A survivor may lack grants that hosts are still using, and may have some that they have released. The plan was to mark each producer
*unproven* until it had landed a record written after meeting the new life. We found that the ledger already had a state which means
"this host may have anything": the grant `*`. So a new life forgets the frontier and gives every producer `*`, and each host then turns
the mode on again by its usual steps. That needs no new state and no new record.

It leaves the host to tell three kinds of unlanded event apart:

| The event | Must | Because |
| --- | --- | --- |
| Was saved under a grant that the host still has | Keep its time | The host keeps its own start, as `*` backs it. |
| Had landed, under a grant since released | Keep its time | Each release stores how far all had landed. |
| Was saved with no grant, and never placed | Move up to the recovery's watermark | The host takes up `*` only from there. |

`model/grants.pml` breaks if any one of these, or of eleven other rules, is removed.

## What the checks found

| Found by | Fault | Now |
| --- | --- | --- |
| The first seeds | A claim that had waited was stamped by counting back from the present, and raised to the floor with no mark. It was a microsecond off, or just after a crash as much as the floor's lead. | The call keeps its first reading. |
| 4 seeds of 10,000 | After a failed sync, the journal released a grant whose event a restart then found on the disk. | A journal that has stopped writing releases nothing. |
| 1 of those seeds | An ask that was slow on an old connection landed after the next welcome, and the host never heard of it. We had guarded only against late releases, since "an ask is always safe". It is safe, and it leaks. | Only the latest connection may do either. |
| 1 seed of 6,000 | A clone had landed an event under its own grant. After a recovery the original, which had none, moved it up, and it was billed twice. | An event in the biller's record is never moved. |
| Spin | `*` could be released while a tenant's grant was in use and had not been given again. The code allowed it only for an idle grant whose ask was on its way. | Such a grant keeps `*`. |

Two more of the 10,000 were the checker's fault. One clone of a disk released a grant that another had used, and it had not expected a move within an epoch.

A biller's record at first covered only whole windows. [It now has the partly closed ones](194-a-record-for-partly-closed-windows.md).
