# Bug 5804: a suspension in the agent's absence freed time that ran

**Area.** agent

**Found by** a model-run test of the fix of bug 3305, with a real agent and a time namespace. It was never released.

**Showed.** While the agent was down, a sandbox ran on and stopped, and the machine then slept. 10 s were charged as 2.

**Cause.** The note put the suspension at the journal's last look, though it can have been anywhere in the absence.

**Fix.** A suspension gets notes only if the machine was awake for at most 1.5 s between the looks around it. Any other is charged and marked, as in 0.6.0, since nothing says when it was.

**Cost.** None.

**Test.** `TestBug5804…`, which replaces a test that wanted a marked note for such a suspension.
