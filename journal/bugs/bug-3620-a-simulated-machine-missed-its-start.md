# Bug 3620: a simulated machine missed a start that was fixed in advance

**Showed.** In CI, `TestAStandbyOnItsOwnMachineGoesOn` gave up after 11 s on reaching the biller's machine. With 24 busy loops on its one core it failed in the same way, and with 8 it passed.

**Cause.** A run on several machines needed `--start`, and the tests set it 15 s ahead. The biller's machine listens only once its PostgreSQL has started, which took longer. We first suspected a port that another test had taken, but that machine would then have failed to listen.

**Fix.** With no `--start`, machine 0 sets the start once every machine is ready, as a run on one machine always did. The test passes beside the 24 loops. These tests also take their ports from `testkit.FreePorts`, as all others do. `TestMachinesKeepToTheStartThatTheyAreGiven` covers `--start`, with a minute to get ready.
