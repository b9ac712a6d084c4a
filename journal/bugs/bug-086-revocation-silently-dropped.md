# A lost or damaged `crl.pem` let revoked certificates back in

**How it showed.** The file was removed, had a flipped bit, was cut short before a second list, or began with a byte-order mark. A revoked reader was served, and nothing was logged. The review of release 0.2.0 found it.

**Cause.** The set of revoked certificates was whatever the file last gave. `pem.Decode` passes over a broken block, and no signature was checked. Also, a key that did not match its certificate kept a new list from being read at all.

**Fix.** A process never forgets a revocation, and logs when the file lacks one. A replica and a journal keep a copy in their own directory, because `--tls-dir` is often read-only. Every block must parse, and a list from a known authority must have its signature. Byte-order marks are dropped from all of the files. The pair, the authorities and the lists load apart.

**Cost.** Taking a revocation back needs a restart and the removal of `crl-kept.pem`. A list with a wrong signature now stops a start. A biller, an archiver, a command and a Python client have no directory, so one that starts after the file has gone cannot tell that from a CA that has revoked nothing. Python's standard library cannot check a list's signature, so a flipped bit in a list that it has never seen whole goes unnoticed there.

**Tests.** `TestARevocationOutlastsItsFileAndItsProcess`, `TestListsAreReadAsTheyAreSavedOrRefused`, `TestEveryFileMayHaveAByteOrderMark` and `FuzzRevocations`.
