# Bug 5966: a later suspension's note hid an earlier one

**Area.** agent

**Found by** a model-run test with a real agent and a time namespace. The first fix of bug 3305 had caused it, so it was never released.

**Showed.** With no tracker, the machine slept in an absence of the agent, and again before the sandbox's next event. 27 s were charged for 12, with no mark.

**Cause.** The table keeps only the end of a sandbox's last noted suspension, so the second note passed for one of the first.

**Fix.** A sandbox's first event after a suspension with no known place is always marked.

**Cost.** None.

**What is left.** That earlier suspension gets no note, and is charged as in 0.6.0. It is part of bug 3305.

**Test.** `TestBug5966…`.
