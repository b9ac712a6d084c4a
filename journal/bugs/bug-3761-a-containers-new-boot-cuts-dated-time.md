# Bug 3761: a container's new boot cuts dated time

**Showed.** With no tracker, a sandbox outlived its agent by a minute. Its container then started again, with a new boot id and the kernel's old uptime. The daemon sent the missed renew and the stop with their uptimes. The renew got a `down` and the mark `guessed`, and the 30 s before it were free.

**Cause.** The journal tells an untracked event's boot by its time. By its uptime, the new boot began before the old one ended, so every time after the agent's last sign of life counts as of the new boot.

**Fix.** An event whose uptime names an earlier boot that the journal saw is of that boot. Its record has a flag that says so, since the list of sandboxes is rebuilt from records.

**Rejected.** Taking such a boot to begin at the journal's start would charge the outage, with no mark, for a sandbox that was restored earlier. Raising the last sign of life would change how earlier records are replayed.

**Found on the way.** A stop of the earlier boot that followed a forced exit had no mark in a container. The test that compares a container with a machine found that.

**Tests.** `TestBug3761AContainersNewBootCutsNoDatedTime`, `TestBug3761AContainerBillsAsAMachineThatReboots`.
