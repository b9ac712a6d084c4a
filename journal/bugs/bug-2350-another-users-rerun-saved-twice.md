# Bug 2350: another user's rerun of an interrupted append saved events twice

**Found by** a model that read the limits of release 0.4.0. It is what [bug 703](bug-703-a-rerun-under-sudo.md) left.

**Showed.** An append was killed, and run again by another user or in a new container. Its first events were saved twice. So were those of a stream that was replayed slowly.

**Cause.** A run's record was only in its own user's directory. And a stream that had not repeated the interrupted run within 2 s was taken for new events.

**Fix.** The agent keeps a copy of each unfinished record. A run that repeats one whose file it cannot see exits 1, and `--resume` goes on from the copy. A slow stream exits 1 too, and asks for the same choice.

**Why a choice.** The file's lock is what shows that a run has died, and another user cannot test that lock. Two live runs of equal events are two usages, so resuming unasked could lose one. A lock in the agent would take a second connection for each run, and would outlast a machine that lost power. Nothing tells a slow replay from a program that begins each run alike.

**What failed.** A model that tested the first fix found two faults. A record whose run another user had finished swallowed its own user's next run, so a record that the agent lacks now needs the choice too. And a copy kept the marks of refused events, so a later rerun seemed to differ.

**Cost.** Two small requests around each append, and two syncs for each run. A running program whose first event is always the same needs `--no-resume`. An agent of 0.4.0 keeps no copies.

**Tests.** `TestAnotherUsersRerunOfAnInterruptedAppendSavesEachEventOnce` and `TestASlowStreamThatBeginsAsAnInterruptedOneNeedsAChoice`.
