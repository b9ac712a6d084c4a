# Bug 2402: a host's certificate with no name could read every host's events

**Found by.** A model that read the code of release 0.4.0.

**Showed.** It did not show in use. Only an outside CA can issue such a certificate.

**Cause.** A host may read the events of the name in its certificate, and a request with no name is for all hosts.

**Fix.** Such a certificate has no role.

**Cost.** None.

**Test.** `TestBug2402AHostWithNoNameHasNoRole`.
