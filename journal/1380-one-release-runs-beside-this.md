# Only the last release runs beside this one

**Problem.** Release 0.5.0 ran beside 0.3 and 0.4. Each shim for them was small, but they had caused 14 bugs, and CI built two old releases to test them.

**Choice.** Only 0.5.0 runs beside 0.6.0, and an older fleet passes through it. Stored data is another matter: a backup or an archive can be of any age, so all of it opens, and a cell of level 1 still serves and upgrades.

| An older peer | How it is known | What it gets |
| --- | --- | --- |
| A host of 0.1 or 0.2 | Its protocol's version | A refusal that says to upgrade to 0.5.0 first |
| A host of 0.3 or 0.4 | The release in its hello | The same. A build from a checkout names no release, and passes. |
| A replica of 0.3 | It states no level | The same |
| A replica of 0.4 | It cannot be told from 0.5.0 | It runs, and keeps the cell from level 3. |

Raising the ship protocol's version would have refused 0.5.0 too, since 0.3 to 0.5 share one.

**Level 3 needed no new version of an entry or a checkpoint.** Release 0.5.0 already refuses both by their level. We expected its agents to stop too, since they read their host's entries to recall ids. But a stream of one host's events has entries with no level, so they go on.

**Tests.** The upgrade tests start from 0.5.0. Those that need a cell of level 1 found one by asking for that level. The simulation upgrades half of its cells from level 1, and half from level 2.
