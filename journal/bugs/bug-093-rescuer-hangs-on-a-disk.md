# A disk that hung kept a turn of the rescuer's

**How it showed.** With `--at-once 1` and a journal whose reads never returned, no attempt ended, no other host was rescued, and no metric showed a failure.

**Found by** the review of release 0.2.0, by a model.

**Cause.** `--timeout` ended a context, which a read does not look at. Waiting for a killed program that is stuck in such a read has the same fault.

**Fix and cost.** Both steps run beside the attempt, and are left behind 2 s after their time is up, with the outcome `timed_out`. Each keeps a thread, so a producer with eight of them fails at once. A check of the journal that returns late adopts nothing. An adoption that hung later than that may still seal the journal when the disk answers.

**Test.** `TestADiskThatHangsCostsTheRescuerOneTimeout`. A program that cannot be killed is not tested.
