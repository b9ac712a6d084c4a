# Bug 2032: after `--lost-cell`, a sandbox whose reap was billed ran again

**Found by** a model that tested release 0.4.0 from outside.

**Shows.** A sandbox ran 7 s, and its reap was billed. Its cell was destroyed and given up, and later invoices charged it again, with no warning.

**Cause.** That of [bug 2031](bug-2031-a-recovery-charged-a-reaped-sandbox.md).

**Fix.** The same.

**Cost.** The same.

**Test.** `TestBug2032AReapThatWasBilledOutlivesItsCell`.
