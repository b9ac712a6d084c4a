# Bug 6103: a sent row was no longer compared once its tenant was `unbilled`

**Area.** deliver

**Found by** a model that read the delivery to Stripe.

**Showed.** A tenant's row of 5 tokens was sent, and the tenant then became `unbilled`. After `--start-over` the row had 2 tokens, and nothing was listed. If the row first came again unchanged, a later loss of it gave no `row_gone` either.

**Cause.** An unbilled tenant's row was passed over before it was compared, and its record was overwritten as that of a free row.

**Fix.** A row that was charged stays on record as such, and is compared whatever its tenant is now. A row that was free when it first came is still not listed.

**Cost.** None.

**Test.** `TestBug6103…`.
