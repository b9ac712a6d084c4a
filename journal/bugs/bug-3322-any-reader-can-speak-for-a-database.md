# Bug 3322: any reader can speak for a billing database

**Showed.** A dashboard's certificate sent `POST /v1/databases` with the biller's owner, and the cell kept what it said. A false cell stops the biller until `--lost-cell`, a false close is a setback, and a false prefix can go to a replacement. No program of the project sends such a record.

**Cause.** A biller has a reader's role, as in bug 2093.

**Fix.** A biller has its own role. Once a cell has heard a biller's certificate, a reader's may only go on with another database that the cell already knows, and a mere position is no longer taken for a database.

| Rejected | Why |
| --- | --- |
| Tying a record to its certificate's name | It stops a biller that is renamed, or a standby with its own certificate. |
| A secret in the database | A replacement has lost it. |
| The role as the organizational unit | Replicas and clients of 0.5.0 refuse that certificate. They ignore a URI. |
| Marking new readers' certificates instead | The hole would stay until every reader was renewed, and for good with an outside CA. |

**Left at first.** A cell that had yet to hear a biller's certificate believed a reader's, since 0.5.0's billers have no other. Bug 5051 ends that.

**Test.** `TestBug3322OnlyABillerOrAnOperatorSpeaksForADatabase`.
