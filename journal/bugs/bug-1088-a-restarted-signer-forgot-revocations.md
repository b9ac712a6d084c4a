# Bug 1088: a restarted signer forgot revocations

**Showed.** A signer was restarted without its newest `crl.pem`. A revoked token then added a host, which no replica has reason to refuse.

**Cause.** Replicas and journals kept a copy of the revocations on disk, and the signer only in memory.

**Fix.** The signer keeps the same copy, in `--state-dir` or else in its `--tls-dir`. It now reads the list every second, even while no host asks. The chart's signer has no lasting disk, and so relies on its Secret.

**Test.** `TestBug1088ARestartedSignerRemembersWhatItsListHasLost`.
