# Every session stages adjustments

**Problem.** At the cutoff, each close during `fleet-return` has a million adjustments, and staging them took 0.9 to 2.2 s on separate machines. One goroutine merged [the tapes](2121-adjustments-wait-on-tapes.md) by window and name, and decoded every record, while eight sessions waited for it.

**Decision.** No reader needs the order of names. So a tape is only grouped by window, and a session holds the lock just to take the records for one window. It decodes them, puts them in the order of their tenants' sheets, and encodes them by itself.
