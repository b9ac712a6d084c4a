# Bug 3300: a down cut time that had run, in silence

**Showed.** An agent was stopped 10 s before its machine, and a sandbox with no tracker ran on. The first renew after the boot cut those 10 s, with no mark. A container with a new boot id at each start lost the whole of each restart. No release had this.

**Cause.** `down` is the agent's last sign of life, and was always taken for the machine's.

**Fix.** The mark records a clean close. After one, or if the new boot's uptime goes on from the old one's, an event with that `down` is marked `guessed`. So is a renew or stop over an hour after the boot, within its lease or with none, since the sandbox may have been restored at any time. The amount stays, since nothing says how much of the time ran. An agent that is killed long before its machine looks like a power cut, so [bug 3640](bug-3640-time-with-a-killed-agent-was-free.md) replaced these conditions.

**Test.** `TestBug3640TimeAroundARebootIsChargedOrMarked`. The tests' `powerOff` had closed the journal, and now cuts its power.
