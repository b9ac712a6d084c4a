# Bug 1068: Stripe kept a row that the bills no longer had

**Showed.** After `cursor_diverged` and `--start-over`, usage that had moved to another window was sent again. Its old row never came, so nothing was listed, and Stripe had the usage twice.

**Fix.** Starting over marks each sent row. A row that has not come again by its window's marker is listed as `row_gone`.

**Test.** `TestASentRowThatStartingOverNoLongerGivesIsListed`.
