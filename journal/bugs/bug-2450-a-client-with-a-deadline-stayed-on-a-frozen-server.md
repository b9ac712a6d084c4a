# Bug 2450: a client with a deadline stayed on a frozen server

**Found by** a model that tested the clients from outside.

**Showed.** With the first biller or replica paused, every call with a limit of 5 s failed for 70 s, although the second address answered. Go's client of a cell had the same fault with limits under 1.25 s.

**Cause.** Each client moved on only after its own timeout, and forgot a try that its caller had ended.

**Fix.** A try that got no answer moves the client on, whoever ended it. A call that had ended before it asked anyone moves nothing. Python's `Cell` counts its patience from the first failure, as the other clients do.

**Cost.** A client cannot tell a frozen server from an impatient caller. So a cancelled call, unless it is a long poll (bug 2454), also leaves a healthy server, and the next call may open a new connection or meet a frozen server first.

**Tests.** `TestCallsThatTheirCallerEndsReachEveryServerInTurn` in reader, failover.test.ts and test_transport.py.
