# Bug 391: a leader whose certificate had expired kept the lead

**Showed.** A leader's certificate was replaced by one that lasted 5 s. Once that had expired no client could connect to it, and it went on leading. A leader that starts with the short certificate loses the lead as it should.

**Found by** a model. The author of the fix then reproduced it.

**Cause.** A peer closes a connection when the certificate that opened it expires. That was the earlier one, which lasted longer.

**Fix and cost.** A replica closes the connections that it has opened once its present certificate has expired, by the same two clocks by which it judges its peers. So a cell whose replicas all have such certificates stops at once, where it used to go on until its connections broke.

**Test.** `TestAReplicaEndsItsStreamsWhenAReplacedCertificateExpires` fails without the fix.
