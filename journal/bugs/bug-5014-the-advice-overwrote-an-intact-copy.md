# Bug 5014: the advice overwrote an intact copy

**Area.** operating

**Found by** a model that followed the runbook of 0.6.0 on real processes.

**Showed.** The runbook says to adopt an intact copy of a damaged journal. `host adopt` refused a backup, and said to seal the original and copy it again. That replaced the only intact copy.

**Cause.** The refusal assumed an intact original.

**Fix.** The refusal and the runbook give the steps that work: an agent runs on the backup, which is then adopted. The host's own agent need not stop. Adopting an unsealed copy outright was rejected, as its refusal is a promise that keeps a snapshot from being taken for a dead host's disk.

**Test.** `TestBug5014TheAdviceForAnUnsealedBackupLandsTheDamagedEvents`
