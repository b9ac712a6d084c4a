# Bug 16: the frontier went by an unproven clock

**How it showed.** With `--grants`, the replicas and one host booted an hour fast while a right host was away. An hour of future windows closed. Found by the review of release 0.2.0.

**Cause.** The frontier passed an absent host on the word of clocks that had only agreed with one another.

**Fix.** It passes nobody until the time is proven, and `status` names the host that it waits for, as `cell_clock`. So after every machine in reach has rebooted, one absent host holds all tenants until it returns, leaves the minimum, or an operator runs `cell accept-clocks`.

**Tests.** `TestP10TheFrontierPassesNoAbsentHostByATimeThatIsNotProven`.
