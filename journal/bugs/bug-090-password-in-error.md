# A password with a bare `/` was printed

**How it showed.** It was taken for the database's name, and the error quoted that.

**Found by.** The review of release 0.2.0.

**Cause.** The pattern for such a URL gave up at an `=`, which base64 ends with.

**Fix and cost.** The URL is split into its parts, and refused unshown if an `@` is anywhere but once in the authority, or in a setting that can hold one.

**Tests.** `TestAPasswordIsNeitherPrintedNorAFileName` has four more forms.
