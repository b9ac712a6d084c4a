# `bills --unresolved --tenant` hid an entry with no tenant

**How it showed.** A `before_history` entry that may concern any tenant was not printed for one.

**Found by.** The review of release 0.2.0 suspected it, and the author of the fix showed it.

**Cause.** Only `resealed` was known to have no tenant.

**Fix and cost.** Every entry with no tenant is printed.

**Tests.** `TestAnUnresolvedEntryWithNoTenantIsPrintedForEveryTenant`.
