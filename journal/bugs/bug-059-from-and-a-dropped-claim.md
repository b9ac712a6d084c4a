# Bug 59: with --from, a sandbox whose claim had expired was billed nothing, silently

**Showed.** It ran for 5 s after `--from`, sent only its reap, and had no charge and nothing unresolved. Found by the review of release 0.2.0.

**Cause.** Only a stay with no size was listed. A stop with no stay makes none, and a renew or adopt with full terms makes a sized one that begins too late.

**Fix.** In a database that began after retention had dropped events, a stop, renew or adopt that is the first of its sandbox is `before_history`, for the first window. A claim or wake needs no past, and an event of a namesake in another cell does not count as one.

**Cost.** Such a database asks the archive about each adopt of a name that is not in memory. A name that never ran, and that a collector reaps, is listed once. A sandbox that has no retained event at all cannot be listed.

**Test.** `TestP9ASandboxWhoseBeginningWasDroppedIsUnresolved`.
