# Bug 2092: a rebuilt revocation list let a revoked host back

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** A joined host was revoked, the joining CA was replaced, and the CA's `crl.pem` was lost or put back from a backup. The rebuilt list lacked the host, which joined again.

**Cause.** Peers take all joining CAs for one issuer, but the CA listed a certificate only under the very key that had signed it, which was gone. The check for what could not be listed skipped expired certificates, as every joined host's record is. With an outside CA, `certs signer` did not rebuild the list at all.

**Fix.** The CA, the signer and the peers share one rule, in package `link`. The present joining CA lists what earlier ones revoked. With no joining CA's key, the CA refuses and says how to make one. `certs signer` always rebuilds the list.

**Cost.** None.

**Test.** `TestBug2092ARebuiltListHasWhatEarlierJoiningCAsRevoked`.
