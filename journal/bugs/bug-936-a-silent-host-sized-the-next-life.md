# A silent host gave its size to the name's next life

**How it showed.** Within one second, a host took a sandbox and fell silent, a second host adopted and reaped it, and the name was claimed again. If the new life soon moved, by an adopt that gave no sizes, it was billed at the old life's size. Release 0.3.0 has the same rule.

**Found by** `TestP9TheRulesGiveWhatReallyRan` with `-stories 300000`, as the one story that [bug 935](bug-935-a-dropped-copy-undid-a-resize.md) did not explain.

**Cause.** A stay that stopped before a claim cannot depose the claim's stay. But the silent host's stay had no stop of its own, so its take was read as a move of the new life that skew had placed before the claim.

**Fix.** The stop of a host that adopted the sandbox from that stay counts too. As with bug 935, that adopt must have landed at level 2. None of the 900,000 stories is now wrong.

**Tests.** Two cases of `TestP9WorkedExamples`, and `TestP9AbortedMovesAreBilledAsTheNaiveRulesSay`.

**At level 1** the bill now lists such a stay as `unknown_size`. Rule 3 runs again as if every adopt had landed at level 2, but only for a name in which the level has decided a clause.
