# Bug 2090: after the manual's steps, a revoked operator still got in

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** Root copied `crl.pem` to a packaged replica, which could not read it. The replica admitted the revoked operator, said that it was ready, and exited at its next start. A copied `host-ca.pem` shut out every joined host in the same way.

**Cause.** Every file was written with mode 0600, which a copy keeps. A directory that did not load was only logged.

**Fix.** Only keys are closed to other users, and the CA's commands open the files that release 0.4.0 wrote. A directory that has not loaded for a second fails `/readyz` on every service that listens, shows in `status`, and raises an alert. The manual's steps say who must own each file.

**Second fix.** That still admitted the revoked peer. A list that does not load may name anybody, so the process now closes its callers' connections and answers 503, with the cause. A refusal in the handshake would have told callers that their own certificates were bad. A replica also stops calling its peers, so that another leads.

**Cost.** A service with a damaged TLS directory is not ready. A damaged list on most replicas, as in a Secret that they share, stops the cell until it is mended. Hosts keep their events meanwhile. A client with a damaged list goes on by the last that loaded.

**Test.** `TestBug2090OnlyKeysAreClosedToOtherUsers`, `TestBug2090ALeaderWhoseRevocationsDoNotLoadServesNobodyAndTheCellGoesOn` and `TestBug2090AReplicaWhoseRevocationsDoNotLoadSaysSo`.
