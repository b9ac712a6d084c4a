# Bug 3701: a change of `--close-at` was logged as a fault

**Area.** biller

**Showed.** A lone biller that changed the setting warned that the cells had changed, and that another biller had overtaken it.

**Cause.** The change ends the pass, and outdates the pass's own session. The biller took that for a failure beside a rival.

**Fix.** A pass that ends for a new pin is not checked for a rival.

**Test.** `TestTheCutoffEndsAStallAndAnotherDatabaseGivesTheSameRows`.
