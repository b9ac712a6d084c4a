# A key that the old CA revoked during a replacement was signed by the new one

**How it showed.** In a test: the new CA signed a key that the old one had revoked after the replacement began.

**Found by.** A tester, which is a model, suspected it from the code.

**Cause.** The new CA had a copy of the old one's records, made once.

**Fix.** It reads the old directory itself, as `previous`. `certs revoke` on the new CA covers a name's certificates from both, and signs a list with each key.

**Cost.** A new step in replacing a CA. An old CA that is kept elsewhere, and revokes there, is still unknown to the new one.

**Tests.** `TestARevocationDuringAReplacementHoldsOnBothCAs`.
