# Bug 183: a restart after the upgrade from 0.1 rebuilt from a shorter log

**Showed.** The new biller read the log, closed two windows and was killed. Retention dropped a sandbox's events, and after the restart that dead sandbox was charged in every window, with nothing unresolved. Found by a tester.

**Cause.** Windows were committed before any checkpoint had what the upgrade had read. The restart's doubts arose in a closed window, and were lost: that is [bug 211](bug-211-a-replay-lost-its-entries.md).

**Fix.** What is read from the cells is saved in a checkpoint, before the first window that is billed from it.

**Cost.** That window also waits for one checkpoint.

**Test.** `TestP9WhatAnUpgradeHasReadOutlastsAKillAndRetention`.
