# Bug 2243: a search with only an end was short

**Found by** a model that tested from outside.

**Showed.** After retention, `search` in Python and TypeScript gave 4,000 of 25,000 events and no error.

**Cause.** Both checked retention only if they were given a start.

**Fix.** An end alone is checked too, as in `read --to`. A search with neither still gives what is retained.

**Cost.** Once retention has deleted anything, a search with an end needs a start.

**Tests.** One in each client, named for this bug.

**Area.** trackers
