# Bug 3640: time with a killed agent was free, in silence

**Showed.** With no tracker, an agent was killed a minute before a power cut, and a sandbox ran on. Its first event after the boot cut that minute, with no mark. A stop with no time did the same, in 0.5.0 too.

**Cause.** Both go by the agent's last sign of life. Bug 3300 marked the cases in which the journal knew that the machine had outlived it, and a kill leaves no such trace.

**Fix.** Only the daemon can know, so it must date the stop. Any other first event after a reboot is marked `guessed`, unless a forced exit has said when the sandbox ended. That deletes the record of a clean close, and the comparison of uptimes.

| Rejected | Why |
| --- | --- |
| Charging the outage, as 0.5.0 did | It is wrong by hours where this is wrong by seconds. |
| The system's own logs | They differ by distribution, and a container cannot read them. |
| An unsynced write after each mark, which reaches the disk only if the kernel outlives the agent | It misses the first 30 s, and depends on the file system. |

**Cost.** A daemon that follows 0.5.0's manual gets a mark for each sandbox that a power cut ends, until it dates its stops. In a container whose kernel stays up, a stop that is dated after the agent's end is marked too.

**Test.** `TestBug3640TimeAroundARebootIsChargedOrMarked`.
