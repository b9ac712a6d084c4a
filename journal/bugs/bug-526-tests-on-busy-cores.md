# Bug 526: two tests failed on busy cores (partly fixed)

**The lander's test** did not hang. Its 22 steps each start four processes, and ran one after another under the lab's one deadline: 4 s when idle, and 96 s with ten copies on two cores. Eight steps now run at a time, with the same checks and limits, and take 52 s beside those.

**The archiver's test.** The suspicion was Garage's SQLite file. No lock was seen, in five loaded runs or in 5,000 racing and aborted requests, and the test failed in the same way with LMDB. It uses LMDB all the same, which is Garage's default.

The failures that were seen came from a backlog. The test saves events all the time, in windows of a second, and each killed archiver leaves more of them. With ten copies on two cores a window took 0.55 s, and the archiver was still catching up when the wait for its large upload ended. With six copies it passes, in about 180 s of its 240.

**What failed.** Moving the large window's steps to the front, before there is a backlog. Every later `verify` then reads that window, and two of three runs outlasted the lab where the old order passed all three. It was taken back. Going lower needs a smaller workload.

## The archiver made quicker

- A start asked about each retained window with three requests. It now lists the archive once, and pages the cell's windows.
- Each Parquet file made its own encoders. They are now shared.
- `verify` read a small file in many requests, and now in one.
- A window took ten round trips in turn. Eight small windows are now prepared at once, and written in order. The check after one write serves as the check before the next.

The changes were not timed one by one. With the first three, one copy of the test on two busy cores took 119 s, and 172 s before. Ten copies still gave up on the backlog. With all four, six copies on two cores pass in 162 s. Ten copies still fail, now at the lab's deadline of 240 s. Where their time goes was not measured. The test is unchanged.

**Area.** checks
