# Bug 445: `--retire-on-exit` sealed before the daemon could retry a claim

**Showed.** A sandbox started while the agent was down. The agent was started, got SIGTERM, sealed and exited 0 at once. The retry found no socket, and 10 s were billed as none.

**Found by** a tester, who was trying the fix of [bug 436](bug-436-a-fence-sealed-before-retries.md).

**Cause.** That fix made only a fence wait for retries.

**Fix.** The agent takes events for 3 s after SIGTERM before it tries to retire, which covers a start, a pause and a refusal alike. `Journal.Retire` does not wait, since its caller is the one that has the retries.

**Cost.** Each such exit takes 3 s longer. The wait is shorter if `--retire-timeout` is under 8 s, and none at 5 s or less.

**Test.** `TestP6AHostThatRetiresOnExitFirstWaitsForRetries` fails without the fix. It times the exit, since a claim that is sent during the wait would race it on a busy machine. The tester's script sends one, and passes.
