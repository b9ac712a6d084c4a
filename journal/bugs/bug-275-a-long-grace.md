# Bug 275: with a long `--grace`, a new host was called unreachable

**Showed.** With `--grace 10s` and grants, a healthy host was `not_arriving` 3 s after it enrolled. The frontier passed it, and moved an event that was within the grace.

**Found by** a tester, a model.

**Cause.** A new host's bound stays at its floor for as long as its grace. The leader did not know the grace, and took that for a stuck bound.

**Fix.** The hello gives the grace, and a bound is old only beyond it.

**Cost.** An optional field in the hello.

**Test.** `TestP8ANewHostIsHealthyThroughItsGrace` fails without the fix. The tester's script passes. Nothing else was tried.
