# Bug 5961: a suspension in the agent's absence was taken off twice

**Area.** agent

**Found by** a model-run test of the second fix of bug 3305, which had caused it. It was never released.

**Showed.** The machine slept early in an absence of its agent, and the daemon queued its renews. 12 s were charged for 25.

**Cause.** The lease had lapsed in the suspension, which was therefore free already. The note then freed as much again at the absence's end. The guess that a suspension's place changes no total holds only while no lease lapses.

**Fix.** At first the note was kept for long leases. After bug 5969 that second fix was undone whole.

**Cost.** Such a suspension is charged and marked, as in 0.6.0. That part of bug 3305 is open.

**Test.** `TestBug5961…`.
