# Undated runs are listed

A tracked sandbox that died just after its last renew leaves the same events as one that ran until the power cut. One that a reboot restored leaves none until its next renew. No charge is right for both, and the bill said nothing (bugs 2207 and 2224).

Rule 13 now lists the time in which such a run ended or resumed. No amount changes.

| Choice | Why |
| --- | --- |
| The listing is due a lease later. | A daemon often finds a sandbox missing, and dates its stop a moment afterwards. |
| Silence alone is listed only after an hour. | A daemon or agent that is away for two leases would otherwise mark every one of its tenants, and then prove all that time. A destroyed host, or an image that lost a run, is silent for good. |
| A reboot with a wake and no stop is listed. | The last sign of life can be long before the power cut, as when the agent had died first. A stop that is dated in the old boot clears it. |
| An adopt by the same host is listed only after another host's claim or wake. | That is how a daemon aborts a move. |
| Amounts are kept by run, and added up by tenant when the window closes. | One sandbox's late stop would otherwise cancel another's listing. |
| It applies to events that landed at level 3. | A window's marker carries its count of entries, and a rebuilt database must deliver the same markers as 0.5.0 did. |

A step has its level as a spare bit of its boot. So no step spans the rise, and no fast path needed a new field. A time at which each cell reached level 3 was rejected: under `--by-tenant`, a biller can close rows beyond that time before it knows of it.

**Cost.** A sandbox is judged in full in each slice until its listing is due. The seconds are an upper bound, and include the time for which the machine was off. A run whose listing grows after it was due is listed again.

**Tests.** The tracked generators land at level 3, and some rise to it on the way. Four planted bugs begin with `rules: an undated` or `rules: a silent`.
