# Bug 3982: a collector that lost its state billed twice

**Area.** collect

**Found by** a model that deleted `--state` under real processes.

**Showed.** A running pod whose tenant label had changed was billed from its start to the new tenant, beside the old one. One that had lost the label became free. A cgroup that the agent did not list had its whole counter sent again, as when it had been idle, or when the journal was lost too. Only the id of its first meter stopped that, and ids last a day.

**Fix.** With a new book, a pod keeps the tenant under which the agent runs it, and every counter is billed from its present reading. Nothing tells a first start from one after a loss, so CPU time from before the first start is now free, as running time already was.

**What is left.** The agent does not list a pod that has ended, so one whose tenant label had changed is billed again. A book from a backup that is older than the journal's ids counts CPU time again. Bugs 4100 and 4101 end both.

**Tests.** `TestAPodKeepsItsTenantThroughALostBook`, `TestALostBookBillsNothingTwiceForACgroupThatWasIdle`.
