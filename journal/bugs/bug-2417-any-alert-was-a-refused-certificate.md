# Bug 2417: any TLS alert marked a joined host's certificate as refused

**Found by** a model that read the fix of bug 2095.

**Showed.** Only in a test. After an alert such as a proxy's `internal error`, the host would exchange a good certificate for a renewal that is out of date by its own clock.

**Cause.** Every alert from the other end counted as a refusal of the certificate.

**Fix.** Only the alerts about certificates count.

**Cost.** None.

**Test.** `TestBug2417AnAlertThatIsNotAboutTheCertificateIsNoRefusalOfIt`.
