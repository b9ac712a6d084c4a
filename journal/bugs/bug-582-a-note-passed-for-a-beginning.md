# Bug 582: a note passed for a sandbox's beginning

**Showed.** In a database that began after retention, a `heard` and then a reap, with the claim dropped, left nothing unresolved. A `heard` alone was listed, as if a sandbox had run.

**Found by** reading, before any release.

**Fix.** The check for a missing beginning passes over notes. `TestP9ASandboxWhoseBeginningWasDroppedIsUnresolved` has both cases.
