# Bug 180: with --from, a later event hid that a claim had been dropped

**Showed.** A sandbox that ran 5.4 s after `--from` was billed 0 s if its old host's reap was retained, and 0 MiB if a renew or wake gave only `vcpu_milli`. Nothing was unresolved. Found by a tester, after the fix of [bug 59](bug-059-from-and-a-dropped-claim.md).

**Cause.** Any earlier step of the cell counted as the sandbox's beginning, and `vcpu_milli` as its whole size. Any claim of the name also vouched for its terms, even a later life's or a namesake's in another cell.

**Fix.** Another host's events account for a sandbox only by a take, or by a stay that still covers it. A host's own earlier stop says nothing of where its adopt came from. Terms are judged for each stay that no claim precedes: either size may be missing, and so may the lease, which is listed if the assumed hour runs out.

**Cost.** More entries in such a database. A fleet that never gives `memory_mib` has each sandbox from before the logs listed in each of its windows. So is, once, a sleeper that a collector reaps, if only its hibernate is retained.

**Tests.** `TestP9ASandboxWhoseBeginningWasDroppedIsUnresolved` and `TestP9EachWindowOfASandboxWhoseSizeWasDroppedIsUnresolved`. Two stories of the first that want no entry now give `memory_mib`.
