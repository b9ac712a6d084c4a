# Bug 2112: two tests got one port

**Found by** a model that ran CI on release 0.4.0.

**Showed.** A TypeScript test failed with "address already in use".

**Cause.** `testkit.FreePorts` only looked whether a port was free. Another package's tests could take it before its server started, or while that was killed. The simulator and the benchmarks each had their own copy of the mistake.

**Fix.** All of them call `ports.Reserve`, which binds an abstract Unix socket that is named after the port. No other process can bind that name, and the kernel frees it at exit. Lock files would need a directory that every user can write, and would span network namespaces, which ports do not. It costs a file descriptor for each port.

**Test.** `TestBug2112NoOtherProcessGetsAPortOnWhichNothingListens`.
