# A standby hid its own failures

**How it showed.** A standby whose scratch directory had failed loaded its checkpoint again, and logged only that the database had changed.

**Cause.** A pass that fails after another biller's commit counts as overtaken, since that biller may have swept what the pass was reading. The first error was dropped. A standby has nearly always seen such a commit, so it dropped nearly every error.

**Fix.** The log line has both errors. The standby still starts again.

**Test.** `TestBug905AStandbyNamesAScratchDirectoryThatFails`.
