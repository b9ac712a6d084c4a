# Archivers of two releases left a sound window that failed `verify`

**How it showed.** One archiver of 0.2 and one of this release caught up together. `verify` said "it has no checksum" of 9 in 12 archives.

**Found by** a tester, which is a model.

**Cause.** A window's file and its manifest are two writes. The file could be that of 0.2, under a manifest that says, since bug 50, that it has a checksum.

**Fix and cost.** A file whose footer parses, has no metadata and nowhere has the checksum's key is one of 0.2, and is checked as those are: by its pages' checksums and its digest. Damage to one place cannot bring all three about, which the test of every flipped bit still shows. The upgrade steps now restart the archivers.

**Test.** `TestAFileOfTheSecondReleaseVerifiesUnderALaterManifest`.
