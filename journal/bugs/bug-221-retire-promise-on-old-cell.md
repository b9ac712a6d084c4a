# `host retire` promised a wait that a cell of 0.2 did not keep

**How it showed.** It said that a host that was away would seal only once idle. The host sealed on its return, and a reap was refused.

**Found by.** A tester, which is a model.

**Cause.** Those replicas take `if_idle` and log a plain fence. The command did not ask what the cell runs, and `version` cannot say, since a build from source gives `(devel)`.

**Fix.** `/v1/status` gives `ship_version`. If a cell gives none, the command fences nothing while a named host is away, unless it has `--force`. It also makes the promise only for a fence of its own, since an earlier one may have had no condition.

**Cost.** One field. A connected host in such a cell is retired as 0.2 did it, so a sandbox that starts just after the question is not waited for.

**Tests.** `TestRetireLeavesAHostThatIsAwayUnfencedInACellThatWouldNotWaitForItsSandboxes`.

**Area.** operating
