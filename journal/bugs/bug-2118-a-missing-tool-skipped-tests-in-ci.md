# Bug 2118: a missing tool skipped tests in CI

**Found by** a model that read the checks.

**Showed.** CI would pass with no PostgreSQL, or in a shallow clone, though the tests that need those had not run.

**Cause.** Those tests skipped everywhere.

**Fix.** They call `testkit.Lacks`, which fails where `CI` is set. `.ci/run` sets it, and fetches the history that a shallow clone lacks. A test still skips for want of a kernel's or file system's feature.

**Test.** `TestBug2118AMissingToolFailsATestOnlyInCI`.
