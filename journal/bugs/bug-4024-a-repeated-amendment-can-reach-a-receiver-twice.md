# Bug 4024: a repeated amendment can reach a receiver twice

**Area.** biller

**Showed.** A cell, the billing database and a delivery's state were all restored to before an amendment that had been delivered. The operator repeated it, as the page on backups says. It went on a later row, so the receiver got it again. `deliver list` showed only `not_compared`. The same followed if the cell was given up and another took over.

**Cause.** A receiver knows a row by its id, which is its window and tenant. A repeat was due in the present window, and nothing that was restored knew that it was a repeat.

**Fix.** After a recovery or a drop, `adjust` refuses an amendment of earlier windows unless `--row` says which it is. With `next` it is new. With a time it is due in that window again, so a receiver that has the row drops it, and one that lacks the row gets it once. The operator need not know which receivers had it. If the database has already closed that window again, it lists the amendment as `missed`, and a second restore of the database puts it in its row.

**What it costs.** One flag for each dispute about the time before a recovery or a drop, even if the database never went back. That cannot be proved: a backup that is newer than the archive leaves no trace of what followed both.

**Not chosen.**

- A row of its own for each amendment, under the amendment's id. It needs no person, but the stream's rows would no longer be the database's, and Stripe's events have no such id.
- Making an amendment due only once the archive has it. That leaves a survivor which lagged, and a cell that is given up.

**What is left.** An operator can give `next` for a repeat. Late usage can also change rows when windows are closed again, which [the limits](../../docs/reference/limits.md#what-a-recovered-cell-cannot-know) state.

**Test.** `TestBug4024AnAmendmentThatIsRepeatedAfterAllIsRestoredIsChargedOnce`
