# Bug 2405: another user could pose as a stopped replica on loopback

**Found by.** It was a known limit since bug 509.

**Showed.** With no TLS, any user of the machine could listen on a stopped service's port, take hosts' events and give a biller a false stream.

**Cause.** Servers checked their callers' users, and clients checked nothing.

**Fix.** On a machine with the package's group, Go clients ask the kernel who accepted the connection, and apply the servers' rule. Without that group nothing says who should be serving. The Python and TypeScript clients and `curl` do not check.

**Cost.** One lookup for each connection. On a packaged machine, a service that a user outside the group runs is refused by other users' commands, unless they give `--insecure`.

**Test.** `TestBug2405AClientOnAPackagedMachineRefusesAPortThatAnotherUserHasTaken`.

**How it ended.** [Plain TCP is refused by default](../1351-no-plain-tcp-by-default.md), and a replica can listen on a Unix socket. The check of who listens is deleted. The tests are `TestBug2405PlainTCPIsRefusedByDefault` and `TestBug2405ACellOnUnixSocketsNeedsNoFlag`.
