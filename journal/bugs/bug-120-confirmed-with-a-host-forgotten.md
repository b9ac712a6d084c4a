# A recovery was confirmed though the bills named a forgotten host

**How it showed.** A host first started after the archive's end, and was down with an event that had not landed. `--confirm` passed, so the watermark did not wait for it.

**Found by** the review of release 0.2.0, by a model, as a suspicion.

**Cause.** Nothing compared the bills' runs with those of the cell's epochs.

**Fix.** `--confirm` is refused while the bills have a run that no epoch has, every known host is connected, and no loss is pending. Starting or adopting the host ends that, and so does declaring it lost, which tells readers.

**What is left.** A run does not name its host. So a known host that is away or lost may be the one that saved it, and then the check says nothing: [bug 236](bug-236-a-forgotten-host-behind-an-absent-one.md). Nor does it know a host with no billed event. The inventory is still the authority.

**Test.** `TestP6ARecoveryIsNotConfirmedWhileTheBillsNameAHostThatItForgot`.
