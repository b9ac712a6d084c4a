# The relay test on starved cores

**Problem.** `TestP2RelayedEventsLandOnceWhenTheRelayFails` timed out under the race detector, on four cores that it shared with 150 agents.

**Cause.** Each subtest runs three replicas and 40 hosts in one process, and needs about 10 s of processor time with the detector. The process got a small part of one core. Its log shows replicas that missed the hosts' limit of 250 ms, and changes of leader. The failures that were read came before the test's fault. A profile shows no waste to remove.

**Choice.** The test and its limits stay. It then passed 20 times of 20, with `-race -parallel 8`, on four cores that also ran builds and other tests.
