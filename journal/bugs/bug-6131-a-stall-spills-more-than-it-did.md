# Bug 6131: a stall fills the scratch disk sooner than in 0.6.0

**Open.**

**Area.** biller

**Found by** a model that ran the case of [bug 5107](bug-5107-the-tail-takes-the-scratch-disk.md) again, on real processes.

**Showed.** With 128 MiB each of memory and scratch, the biller got through a stall of 4 million events in one run. In another it exited after 3.93 million, with "no space left on device". The tail had given up its files first, as it should.

**Cause.** The open windows alone need about all of that disk. On a larger one, the scratch files came to between 194 and 205 MiB in four runs, and to 170 MiB in one run of 0.6.0. About 64 MiB of each is the tail. Why the windows spill more was not traced.

**Fix.** None tried. A longer stall fills any such disk.

**Test.** None.
