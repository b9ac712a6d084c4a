# Loopback ports and the machine's other users

**Problem.** The packaged replica listens on loopback with no TLS. The user `nobody` read every event there and declared a loss (bug 509). An agent's loopback port took forged events in the same way, and the biller's fleet page was open too.

| Option | Result |
| --- | --- |
| A Unix socket for replicas | Addresses are `host:port` in the cell's log, and browsers cannot reach a socket. |
| A token in a file | Every `curl` line and every client would change. |
| TLS always | The first run would need a CA. |
| Ask the kernel who owns the client's socket | No client changes. Chosen. |

`sock_diag` finds one socket in 9 µs. Reading `/proc/net/tcp` took 15 ms on the same busy machine, so that is used only where netlink is missing or forbidden. The lookup is made once for each connection.

Two answers of the kernel must not be believed. A socket that its process has closed has user 0, so a client that sent its request and left at once would pass for root. And if the connection has gone, the kernel answers with a listener on the same port. Both are refused.

The process's own primary group was considered as the admitted group, and rejected: it can be `users` or `nogroup`. The group `plimsoll` is admitted by name, so packaged services that were given users of their own need only that group. Metrics and health checks stay open, since Prometheus runs as its own user.

A client does not check who is listening. A user who takes a stopped replica's port can pose as that replica, and only TLS prevents that.
