# Bug 2043: `--history` forgot the claim of a sandbox that still ran

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** A sandbox hibernated, its host reaped its copy, and another host woke it. The rows charged its GPUs, and `--explain` gave none.

**Cause.** The archive's last step was taken for the end of a life, whatever the sandbox had done since.

**Fix.** The last life in the archive is kept unless the name's next step in memory is a claim.

**Cost.** None.

**Test.** `TestBug2043ALifeThatAWakeGoesOnWithIsNotForgotten`.
