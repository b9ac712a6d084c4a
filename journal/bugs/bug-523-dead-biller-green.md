# Bug 523: a dead or missing biller was green

**Cause.** A reader was judged only by sealed windows that it had not closed, which takes up to a window to show.

**Fix.** The page and `status` warn when no biller is registered, or one has not registered for 10 s. Archivers are left out by name, as in the alerts, because they register only every `--every`.

**Test.** `TestAMissingOrDeadBillerShowsLongBeforeItsWindowEnds`.
