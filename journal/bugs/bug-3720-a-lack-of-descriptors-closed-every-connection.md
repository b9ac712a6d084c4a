# Bug 3720: a lack of descriptors closed every connection

**Showed.** A leader under TLS had no free descriptor for 4 s. It closed the connections of all its hosts and peers, and lost the lead. It said that its revocation list did not load, though it had none.

**Cause.** A process reads its TLS directory every 30 s even if no stamp has changed. It took a failure to open `crl.pem` for a list that might name anybody.

**Fix.** Such a routine reading is skipped when it lacks a descriptor. A file that has changed and cannot be read is still a fault.

**Test.** `TestBug3720OnlyAChangedDirectoryNeedsADescriptor`.
