# Bug 3322: any reader can speak for a billing database

**Showed.** A dashboard's certificate sent `POST /v1/databases` with the biller's owner, and the cell kept what it said. A false cell stops the biller until `--lost-cell`, a false close is a setback, and a false prefix can go to a replacement. No program of the project sends such a record.

**Cause.** A biller has a reader's role, as in bug 2093.

**Why it stayed open.** Tying a record to its certificate's name would stop a biller whose certificate is renamed, or a standby with its own. Heeding only one's own name would miss a restore in those cases. A secret in the database would protect a running biller, but not a replacement, which has lost it. The fix is a role for billers, which needs new certificates.

**Test.** `TestBug3322OnlyItsBillerSpeaksForADatabase`.
