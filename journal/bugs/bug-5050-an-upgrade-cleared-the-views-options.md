# Bug 5050: an upgrade cleared the views' options

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** With `security_invoker` on view `bills` and row security on `tenants`, a tenant's role saw only its own rows. After the upgrade it saw every tenant's.

**Cause.** `CREATE OR REPLACE VIEW` keeps a view's grants, and clears its options.

**Fix.** The upgrade notes the four views' options, and sets them again in the same transaction (`schema.KeepRights`). Options that 0.6.0's upgrade has already cleared are gone, so the changelog says to check them.

**Cost.** After an upgrade from format 6 or earlier, such a role is refused until it is granted `bill_pages` and `line_batches`. The upgrade cannot know how the operator wants those tables guarded.

**Test.** `TestBug5050AnUpgradeKeepsTheViewsOptions`.
