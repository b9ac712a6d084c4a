# No plain TCP by default

Any user of a machine can listen on a stopped service's loopback port (bug 2405). A server can ask the kernel who has called. A client can ask who listens, but cannot know who should, and `curl` does not ask.

So TCP without TLS is refused at both ends unless the operator accepts it, and the client's check is deleted. A replica or a biller can listen on a Unix socket, whose directory decides who may. The package's settings use one.

The obvious remedy for a refusal was `--insecure`. But that also opens a loopback port to every user, and stops verifying PostgreSQL. Someone who followed it would have been less safe than before. `PLIMSOLL_INSECURE_LOOPBACK=true` allows exactly what release 0.5.0 did. It is a variable so that a Go program needs no change, and so that it can be set before an upgrade: release 0.5.0 ignores it.

**Not chosen.** A default for `store --listen` inside `--dir` would make the directory's path part of the cell's membership. `up` stays on ports, for `curl` and a browser, and says that they are for a trial.
