# A replica's certificate could speak Raft under a member's address

**How it showed.** A replica with a certificate for another machine gave a member's address as its own, and the cell heard it as that member. The author of the fix of bug 88 found it.

**Cause.** The stream between replicas asked only for the role, and believed the address in each message.

**Fix.** The certificate must be good for that address, as it must be anyway for the others to dial it.

**What is left.** Ports are not in certificates, so replicas of two cells on one machine can still give each other's address. Asking for the member's key, as forwarding does, would need the receiver to dial the sender, and replicas must hear each other when only one can dial.

**Cost.** One check for each connection.

**Test.** `TestAReplicasCertificateForAnotherAddressSpeaksForNobody`.
