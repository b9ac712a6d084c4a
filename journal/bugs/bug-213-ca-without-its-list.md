# A CA that had lost `crl.pem` issued directories with no revocations

**How it showed.** The damaged file was removed. A replica that was issued its directory afterwards served a revoked reader.

**Found by.** A tester, which is a model.

**Cause.** Only `certs revoke` made the list from `revoked/`. Issuing copied whatever file there was.

**Fix.** Issuing and revoking share one step that makes the list name all that is on record, so an old backup is mended too. If only an earlier CA that is still trusted could list a certificate, and its key is not at hand, the command fails and says so. The error for a damaged list names the remedy.

**Cost.** Each `certs issue` reads `revoked/`. A CA that loses the list before this release has ever run on it has no other record of what 0.2 revoked.

**Tests.** `TestACAWhoseListIsLostOrOldStillHandsOutEveryRevocation` and `TestACAThatCannotListAnEarlierOnesRevocationIssuesNothing`.
