# Bug 3700: the cutoff passes a healthy host that meets a dead replica

**Area.** store

**Showed.** In 1 of 1,500 seeds of `TestCutoffSparesHealthyHosts`, whose faults strike only replicas and the network. No total is wrong, but a bill names the host and lacks some seconds of its usage.

**Cause.** The leader was cut off too briefly to notice. One host left it, and spent 2 s on a replica that did not answer. The leader cannot tell that host from one that is cut off, which it must pass by then.

**Why it stays open.** The fix is for a host to try two replicas at once, which changes how every host connects. With that, the test can also drop its excuse for a host that two replicas leave unanswered.

**To reproduce.** `go test ./internal/testing/dst -run TestCutoffSparesHealthyHosts -seeds 1 -first 402 -story`. Any change of timing can move that seed, so no test pins it.
