# Bug 2058: Kafka's password and the bills left the machine in the clear

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** A broker on loopback advertised another address, which was dialled with no TLS.

**Cause.** Only the brokers in the URL were checked.

**Fix.** Each dial is checked. So is the cluster's list of brokers, so that the error names the broker.

**Cost.** None.

**Test.** `TestABrokerThatTheClusterNamesNeedsTLSToo`.
