# Bug 2414: a replica can speak for another port of its machine

**Found by.** It was left open by the fix of bug 190.

**Showed.** Where two cells share a machine and a CA, a replica of one can give the address of the other's as its own.

**Cause.** A certificate names no port.

**Fix.** None. Comparing its key with the one that serves at that address needs the receiver to dial the sender. Replicas must hear each other when only one can dial, so the check would have to pass whenever the true member is down. Ports in certificates would need every replica's to be issued again, also by outside CAs. Give such cells their own machines or their own CA.

**Cost.** None.

**Test.** `TestBug2414AReplicaCannotSpeakForAnotherPortOfItsMachine` expects the failure.

**How it ended.** [A replica's certificate names its cell](../1352-the-cell-in-a-certificate.md). That test now passes on a real cell, and `TestBug2414AClientRefusesAReplicaOfAnotherCell` covers the other direction.
