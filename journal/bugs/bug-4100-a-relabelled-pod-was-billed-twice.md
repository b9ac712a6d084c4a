# Bug 4100: a relabelled pod was billed twice after a lost or restored state

**Area.** collect

**Found by** a model that deleted `--state` (bug 3982), and a second that restored it.

**Showed.** With `--tenant-label`, a pod that had ended was billed again, to the tenant that its label named by then. The agent does not list an ended pod, so nothing told of the first bill. With a backup from before the pod's start, a running pod moved to the new tenant too, since only a new book asked the agent. So did a running pod when the journal was lost with the book.

**Fix.** Every start asks the agent. A pod in the first list that neither the book nor the agent has is billed from that moment, and is counted and named. A running pod is excepted if the agent's list is whole and has other pods of this collector, since that proves it unbilled.

**What it costs.** With `--tenant-label`, time before the very first start is free, as it is for cgroups. If the collector was away for longer than the API server remembers, so is a pod that came and ended meanwhile, and on a node that had no billed pod, all of that absence.

**Not chosen.** `managedFields` dates the last write of a manager, and not of one label.

**Tests.** `TestARelabelledPodIsBilledOnceAfterItsBookIsLostOrRestored`, `TestARelabelledPodIsBilledOnceIfTheJournalIsLostToo`, `TestALabelledPodThatBeganInAnAbsenceIsBilledFromItsStart`.
