# Bug 2419: `read --from` gave a resealed window without being asked

**Found by** a model that tested from outside.

**Showed.** A billed window had 100 events. After a recovery that lost them, `read --from --to` gave none and exited 0. It named the loss, but not that the window had been sealed before with other events. `read --window` refused it.

**Cause.** The command took losses and drops from the range's manifests, and ignored `resealed`.

**Fix.** Such a range is refused without `--resealed`.

**What is left.** A cell does not list a window that has no events and no loss, so such a window is noticed only if it is the range's first. A read that goes on from `--cursor` is not checked, and neither is a window that is resealed while the command runs.

**Cost.** A search across a recovery needs the flag.

**Test.** `TestAResealedWindowIsReadOnlyOnRequest` and `TestBug2419ARangeThatReachesAResealedWindowIsRefused`. `TestARangeThatReachesAnEmptyResealedWindowIsRefused` expects the failure that is left.
