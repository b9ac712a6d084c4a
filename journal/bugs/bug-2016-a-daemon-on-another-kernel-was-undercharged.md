# Bug 2016: a daemon on another kernel was undercharged

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** A daemon in a virtual machine used `now()`, and 12 s were billed as 2.

**Cause.** Its uptimes named a boot that the journal had never seen, so the time after each change was unwatched.

**Fix.** The clients leave out the boot id if their kernel is not the agent's. They learn the agent's from an empty first part of the history.

**Cost.** One more request at a start.

**Tests.** One in each client.

**Area.** trackers
