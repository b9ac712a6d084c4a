# Bug 195: a connected journal never learnt the ids of a disk that was adopted later

**Showed.** A meter of 100 landed from the old disk, and its retry from the new: 200.

**Found by** a tester.

**Cause.** Ids were recalled only at a welcome.

**Fix.** When an epoch retires or is declared lost, the leader ends the sessions of its host that were welcomed before other epochs' last events landed. They recall, and ship again.

At first that made `host adopt` fail, as it looked at the host's other epochs just while the agent was away. It now waits up to 3 s for them.

Once the simulation retried on such journals, it showed a second gap. A journal read once and then skipped the reading until it shipped, however much landed meanwhile. It now reads up to three times, and again whenever an epoch has left.

**What remains.** A retry that comes while the adopter is at work is bug 207.

**Tests.** `TestP1AConnectedJournalLearnsTheIDsOfADiskThatIsAdopted`, `TestAnAdoptionWaitsForTheHostsAgentToReconnect`, `TestP1AJournalThatIsCutOffAfterItsReadingReadsAgain`, and `retryOnEveryDisk` in the simulation.
