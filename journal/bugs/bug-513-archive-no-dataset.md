# Bug 513: pyarrow and Polars could not open the archive

Manifests lay among the Parquet files, and now have a tree of their own: see [entry 335](../335-manifests-out-of-the-dataset.md). The manual's lifecycle rule also lacked the URL's own prefix, so it matched nothing.

**Tests.** `TestDuckDBQueriesTheArchiveAsItLies`, `TestASweepThatDiesAtAnyCallLosesNoManifest` and `TestVerifyPassesWhileAnArchiverMovesManifestsAndAddsWindows`.
