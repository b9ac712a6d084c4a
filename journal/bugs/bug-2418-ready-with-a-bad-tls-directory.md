# Bug 2418: a service with only `--health-listen` was ready with a bad TLS directory

**Found by** a model that tested the fix of bug 2090 from outside.

**Showed.** With a `crl.pem` that was cut short, `tally`, `archive` and `rescue` answered `/readyz` with 200, unless they also had `--metrics-listen`.

**Cause.** The directory was checked only on the path that serves metrics.

**Fix.** It is checked on both.

**Cost.** None.

**Test.** `TestBug2418AServiceWithNoMetricsIsNotReadyWhileItsTLSDirectoryDoesNotLoad`.
