# Bug 3012: a biller that closed by tenant was not ready

**Showed.** With one host away, `/readyz` failed and an alert said that no bills were made.

**Cause.** Readiness went by the watermark alone.

**Fix.** A rising frontier counts too.

**Test.** `TestBug3012ABillerThatClosesByTenantIsReadyWhileTheFrontierRises`, `TestBug3012TheFrontierIsReportedWithinAWindow`.
