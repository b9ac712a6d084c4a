# Bug 521: `cmp.Or` ran every step after one had failed

**Showed.** `cmp.Or(open(), write())` reads like a chain, but Go evaluates every argument first. A journal whose open had failed still rewrote its `state`. The pattern was in over fifty places, most of them harmless checks.

**Fix.** Steps have plain returns. Calls that must all be made, such as a write and its close, use `errors.Join` or have a line each.

**Test.** `TestNoStepsAreChainedWithCmpOr` type-checks both modules, apart from their tests, and refuses a `cmp.Or` of errors with a call after its first argument. `TestChainedStepsAreFound` plants one.
