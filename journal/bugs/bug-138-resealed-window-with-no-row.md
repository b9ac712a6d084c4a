# A resealed window with no row had the database refused

**How it showed.** A window was closed for a tenant while it was empty, and sealed after a recovery with that tenant's events. Until a later window had a row, `tally` and `bills` said that the tables contradicted each other.

**Found by.** The review of release 0.2.0 suspected it, and the author of the fix showed it.

**Cause.** The check took every window with events to have a row.

**Fix and cost.** It passes over a window that records itself as `resealed`.

**Tests.** `TestAResealedWindowWithEventsAndNoRowIsNoContradiction`, which commits such a window directly.
