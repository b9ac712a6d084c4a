# Bug 2096: a loopback port refused a supplementary group, with wrong advice

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** A daemon that had the allowed group from systemd got 403, and was told to run as a member of that group.

**Cause.** The kernel gives a TCP socket's user and not its groups, so the port looks the user up in `/etc/group`.

**Fix.** The refusal and the manual say so, and point to the Unix socket. Finding the process through `/proc` was rejected: the packaged services may not see other users' processes.

**Cost.** None.

**Test.** `TestALoopbackPortWithNoTLSIsClosedToOtherUsers`.
