# Bug 2089: against a cell of 0.1, the list of one rack had every host

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** `host list --prefix rack7-` exited 0 with all hosts, and the runbook's next step retired them.

**Cause.** Release 0.1 ignores `prefix` and `state`, and the command believed the reply.

**Fix.** The command refuses a page that has a host which it did not ask for. Every command that lists hosts shares that check.

**Cost.** None.

**Test.** `TestBug2089ACellOfAnOlderReleaseIsRefused`.

**Since then.** Commands and readers refuse every cell from before release 0.5.0, which replaced the check of the list.
