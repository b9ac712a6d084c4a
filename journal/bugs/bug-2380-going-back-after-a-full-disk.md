# Bug 2380: an agent that went back to 0.4.0 after a full disk billed retries twice

**Found by** a model that tried other fixes from outside. It was never released.

**Showed.** A copy-on-write disk filled and was cleaned, and the agent restarted as 0.4.0. After retries, 306 events had landed for 303.

**Cause.** The fix of bug 2370 gave the file of limits a longer name, which 0.4.0 ignores. That release then took a deleted segment to have had no ids.

**Fix.** The file keeps its name, and the new number is the name of a second empty file.

**Cost.** That file.

**Test.** `TestP1EventsThatWaitedForRoomAreTakenAfterARestart` checks the name.
