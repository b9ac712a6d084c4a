# `archive verify` passed damage

**How it showed.** It passed a third of the flipped bits of a window, and a missing file of the log.

**Found by** the review of release 0.2.0, by a model.

**Cause.** Parquet has no checksum for page headers, indexes or the footer. `verify` read only the newest checkpoint and the log after its last gap, and nothing said where the log should begin.

**Fix and cost.** Each Parquet file has a CRC-32C of all its bytes in its own metadata, and its manifest says so. The sum is not in the manifest because archivers that race can write different bytes for one window. JSON objects must be byte for byte as written. `contents.json` says where the log begins; a gap after that is a problem, a restore warns of it, and the archiver fills it if the cell still can. Every checkpoint and stretch is read. `verify` now reads each window twice. Windows that 0.2 wrote have no such sum, and are checked as before.

**Tests.** `TestEveryFlippedBitOfAWindowOrItsManifestIsFound`, `TestVerifyFindsHarmThatTheNewestCheckpointCanDoWithout` and `TestVerifyMissesNoFileOfTheLogAndARestartMendsIt`.
