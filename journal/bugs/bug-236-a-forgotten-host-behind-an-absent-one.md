# The bills could not show a forgotten host while another was away or lost

**How it showed.** `--confirm` passed though the bills had events of a host that the recovered cell did not know, if any known host was away or had a pending loss. The watermark then did not wait for the forgotten host, unless the operator had compared the inventory.

**Found by** the author of the fix of bug 120, a model.

**Cause.** A run does not name its host, so the absent one might have saved those events.

**Fix.** The cell gives the host of each run with its names, and the biller keeps that in table `run_hosts`, with when it first billed the run. `--bills` passes it on. Only an absent or lost epoch of the same host now excuses an unknown run, and the refusal names the hosts. A run from before the survivor's watermark is excused too, since only an earlier recovery can have forgotten it.

**Rejected.** Refusing regardless would stop every recovery in which an absent host had restarted since the survivor's log ended. A run id that carries its host would leave too few random bits.

**Cost.** One table in format 4, with a row for each run, and optional fields in `/v1/names` and in the log's `Bills`.

**What is left.** A run that only release 0.2 billed has no host, and any absent host excuses it, as before. A second journal of a host whose first is away or lost looks like a restart of that one. A host with no billed event leaves no trace in the bills. The inventory is still the authority.

**Tests.** `TestP6TheBillsShowAForgottenHostWhileAnotherIsAwayOrLost`, whose bills now name the host; `TestP6TheBillsNameAForgottenHostWhileAnotherIsAway`, with real processes; `TestARunThatNoForgottenJournalNeedHaveSavedStopsNoConfirmation`.
