# Bug 3025: a commit took 22 round trips

**Found by** a model that ran release 0.5.0 against a distant database.

**Shows.** With PostgreSQL 100 ms away, a window closed in 3 s.

**Cause.** Each statement waited for its answer, and the commit read the last fingerprint, the parts and the unresolved entries.

**Fix.** The transaction is [pipelined](../1420-pages-go-beside-the-commits.md), and the session remembers what it had read. A commit now stages its pages, sends its statements, and then sends the counts of rows with the `COMMIT`. With `--by-tenant`, reading the parts' names takes two more.

**Test.** `TestBug3025ACommitTakesFewRoundTrips`.
