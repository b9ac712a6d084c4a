# Bug 5109: slow backlogs took a healthy host's room at the leader

**Area.** store

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** 240 hosts returned with 190 KB each over one thin link. A healthy host on a fast link landed a fifth of its events, and closes at the cutoff fell 24 s behind.

**Cause.** A message holds room in a budget while it arrives. The budget went by size alone, on the guess that blocks of backlog are over 256 KiB. Smaller ones filled the 32 MiB that live batches need.

**Fix.** Hosts that have reported a backlog have a budget of their own. A host must report one to get credit, so that holds for any number of them. Any other message moves to that budget after half a second, if it has room.

**Cost.** Messages on their way can take 224 MiB of a replica, in place of 128. Each live message over 16 KiB sets a timer. Once slow messages fill the new 96 MiB, a healthy host that has a backlog waits its turn there, and further slow live batches keep the room that they have.

**Rejected.** To take room only once a message is whole leaves memory unbounded. To judge a link by a message's first bytes fails, since those come in one burst.

**Test.** `TestBug5109SlowMessagesKeepNoHealthyHostWaiting`
