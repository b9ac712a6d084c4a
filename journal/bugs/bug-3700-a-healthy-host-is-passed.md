# Bug 3700: the cutoff passes a healthy host that meets a dead replica

**Area.** store

**Showed.** In 1 of 1,500 seeds of `TestCutoffSparesHealthyHosts`, whose faults strike only replicas and the network. No total is wrong, but a bill names the host and lacks some seconds of its usage.

**Cause.** The leader was cut off too briefly to notice. One host left it, and spent 2 s on a replica that did not answer. The leader cannot tell that host from one that is cut off, which it must pass by then.

**Why it stays open.** The fix is for a host to try two replicas at once, which changes how every host connects. With that, the test can also drop its excuse for a host that two replicas leave unanswered.

**What the test's excuses hide.** Without that excuse, 1 of 100 seeds fails. Without the one for links that lose a fifth of their packets, 10 more of 500 do. With a loss of 5% on every link and no other fault, none of 40 passed a healthy host.

**To reproduce.** `go test ./internal/testing/dst -run TestCutoffSparesHealthyHosts -seeds 1 -first 402 -story`. Any change of timing can move that seed, so no test pins it.
