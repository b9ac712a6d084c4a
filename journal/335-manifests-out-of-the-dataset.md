# Manifests out of the Parquet dataset

**The problem.** pyarrow and Polars take every file under a dataset's directory, and each window's manifest lay beside its Parquet file. Only DuckDB with a glob could read the archive (bug 513).

**Options.** None but the last was built.

- A leading `_` on each manifest's name. That is pyarrow's convention, and Polars is not known to follow it by default.
- The manifest in the Parquet footer. Empty windows would need files, old archives would need rewriting, and the manifest could no longer be written last.
- Moving the Parquet files instead. That breaks every query that exists.
- A tree of their own, `manifests/cell=C/…`. Chosen. A window costs one more listing, and a lifecycle rule needs a second prefix.

**Old archives.** `verify` reads both places. The archiver moves an old manifest by copying its bytes and then deleting it, so a kill leaves one copy or two. It looks again after 1,000 times as long as the listing took, and at least hourly, because an archiver of 0.3 may still be writing.

**Beside an archiver of 0.3.** That one sees a moved window as a file with no manifest, and writes both again with the same events. In a trial with the released program, restarted once, the archive verified at each stage, ended with all 24 events, and had no manifest left among them. After a recovery it could delete a window's other version as a stray, so the manual says to stop it first. Locking it out by a new format version would also have stopped a return to 0.3.

**Verify beside an archiver.** One listing gave a window's two objects together. With two, either order shows false faults: manifests with no events, or several files with no manifest. So it lists manifests, events and manifests again, and ignores what came after the last window of the first two. The test runs an archiver's work before each of its calls in turn.

**Columns.** Files of 0.4 have five more. On a mixed directory pyarrow 25 and DuckDB show the first file's columns, and Polars 1.44 refuses. All three give every row and column with the options in docs/archive.md. Rewriting years of old files to avoid an option was rejected.
