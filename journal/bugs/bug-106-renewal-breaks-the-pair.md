# A renewal that failed broke the old pair

**How it showed.** `certs issue` ran out of space on the key, and the replica could not start. The review of release 0.2.0 found it.

**Cause.** The certificate was replaced before the key, and two files cannot be replaced at once.

**Fix.** The old key is first copied to `key-previous.pem`, and the certificate goes last. A failure renames the old key back, which needs no space. After a crash, processes use that file if `key.pem` does not match, and the next `certs issue` or `certs request` tidies up.

**Cost.** Another program that reads the directory, such as curl, still finds a mismatch after such a crash, until the command is repeated.

**Tests.** `TestARenewalThatFailsLeavesTheOldPair` and `TestARenewalThatIsKilledLeavesAPairAndCanBeRepeated`.
