# Bug 2263: a transcript with a late event needed its lost cell

**Found by** a model that tested this work from outside.

**Shows.** A late event fell among renews that the saved state hid, and its window closed rightly. The cell was destroyed and the biller killed. After `--lost-cell`, the sandbox had its old size again.

**Cause.** The transcript has only the events since the save, so billing it again asked the cell for those renews.

**Fix.** Such a window waits until the state is saved. That holds for an event that is placed over a second before its window or the save. Events that overtake a renew by less are common, and need only the last two renews, which the state keeps, unless a sandbox renews several times a second.

**Cost.** That close takes as long as a save.

**Test.** `TestBug2263ALateChangeAmongSavedRenewsOutlivesItsCell`.
