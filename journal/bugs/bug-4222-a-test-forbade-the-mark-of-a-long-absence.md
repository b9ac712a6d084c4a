# Bug 4222: a test forbade the mark that a long absence earns

**Area.** trackers

**Showed.** On starved cores, the test of queued meters in an upgrade found every amount exact, but three rows unresolved.

**Cause.** The test's. Its meters are dated in whole seconds, with no uptime, and its agent is down for 200 steps of load, which take about a second. The journal counts from its last sign of life, up to 1.5 s earlier, so on moderately busy cores that came to 3.1 and 4.2 s. Starved, it was over `--max-skew`, and the journal then marks such times as `guessed`, as documented. A pause of 4 s before the agent's start gave the same failure at once.

**Fix.** The test times each absence of the new agent. Only after one of that length does it accept `guessed`, and only for the sandbox with those meters. Amounts must still be exact, and a run of the usual speed accepts nothing. An unresolved row now shows its reason.
