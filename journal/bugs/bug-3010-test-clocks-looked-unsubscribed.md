# Bug 3010: customers on a test clock were listed as `no_subscription`

**Showed.** It began once two tenants had a row in one window.

**Cause.** A listing of everyone leaves them out.

**Fix.** In a sandbox, a customer whom the listing lacks is asked for by name.

**Test.** `TestCustomersOnATestClockGetTheirUsage`.
