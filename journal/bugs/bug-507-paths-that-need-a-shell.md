# Bug 507: `db: ~/x.db` made a second database

**Showed.** `~/x.db`, `${VAR}/x.db` and `host:5432/billing` became SQLite files under the working directory. A start from elsewhere billed everything again.

**Fix.** Every flag and argument that is a path refuses `~`, variables, templates, leftover quotes and remote paths. `--db` also refuses a server with no scheme, and SQLite's `file:` and `:memory:`. A new database is logged with its full path.

Expanding was rejected. Whoever has run with `~/x.db` has their bills in a directory called `~`, so expanding it would have begun a new database at the upgrade. `./~/x.db` reaches the old file.

**Tests.** `TestAPathThatNeedsAShellIsRefused`, `TestANewDatabaseIsLoggedWithItsFullPath`.
