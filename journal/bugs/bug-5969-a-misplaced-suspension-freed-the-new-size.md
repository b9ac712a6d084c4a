# Bug 5969: a misplaced suspension freed a sandbox's new size

**Area.** agent

**Found by** a model-run test of the second fix of bug 3305, which had caused it. It was never released.

**Showed.** The machine slept early in an absence of its agent, and the sandbox then grew. 148 vCPU-seconds were charged for 373. With no note, 388 are.

**Cause.** The note freed the absence's end, at the new size.

**Fix.** That second fix is undone: a suspension with no known place gets no note.

**Cost.** It is charged and marked, as in 0.6.0.

**Test.** `TestBug5969…`.
