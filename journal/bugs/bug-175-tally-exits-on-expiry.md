# `tally` exited if its certificate expired before its first read

**How it showed.** `TestTheBillerOutlastsItsCertificate` failed on a busy machine: the biller had loaded its database, its certificate of 3 s expired, and it exited. A run of the test suite found it.

**Cause.** The biller took every refusal before its first page for a wrong configuration. A start can take long, as after an upgrade, and a certificate can expire in it.

**Fix.** It also waits if the certificate that it started with has expired, or will within a minute, since the cell's clock may be ahead. It keeps that date, because a renewal reaches its connections up to a second apart.

**Cost.** Without `--metrics-listen`, a biller that is started with an expired certificate now logs an error every 2 s and waits, as an agent does. `--check-config` still refuses it.

**Test.** `TestABillerWhoseCertificateExpiresBeforeItsFirstReadWaitsForTheRenewal`. With the fix taken out it fails, as the biller exits with "expired certificate".
