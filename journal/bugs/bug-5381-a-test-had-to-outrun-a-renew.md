# Bug 5381: a test of the Python tracker had to outrun a renew

**Area.** trackers

**Showed.** In a model's repeats of CI's jobs, the Python test of [bug 3400](bug-3400-one-name-stopped-a-hosts-billing.md) found a sandbox listed, and wanted none. That was one run in three on one core, and two in six of a copy on six cores.

**Cause.** The test's. It dates from when a resumption gave up a name that the agent did not know. Such a sandbox is now rightly renewed, since its daemon says that it runs. The test passed only if it read the list before the first of those renews. Half a second later the sandbox was listed every time.

**Fix.** The test wants the ended sandbox gone at once, waits for a renew of the other, ends that too, and then wants an empty list. It passed 32 runs of 32.
