# Signing an old request certified a revoked key

**How it showed.** The yearly renewal signed a stolen host's request again, and the thief's key was served. The review of release 0.2.0 found it.

**Cause.** A list names serial numbers, and signing did not look at it.

**Fix.** The CA keeps each revoked certificate in `revoked/`, and refuses its key under any name. It fills that from `issued/` for what 0.2 revoked. The next list is made from it too, so a CA that lost `crl.pem` does not start an empty one.

**Cost.** Signing reads `revoked/`, and `issued/` as well while the list has a certificate that is in neither. A certificate of 0.1 that 0.2 revoked with `--cert` left no copy, and must be revoked once more.

**Test.** `TestARevokedKeyIsNeverSignedAgain`.
