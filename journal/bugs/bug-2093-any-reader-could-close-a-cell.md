# Bug 2093: any reader could close an empty cell to all hosts

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** A dashboard's certificate sent `PUT /v1/readers/dashboard/dropped` while the cell had no host. No host could enrol until an operator undid it.

**Cause.** The route is a biller's, and a biller has a reader's role. Nothing checked that the caller billed the cell.

**Fix.** A reader may close a cell only if it has registered a closed window, no other reader but archivers is registered, and no recovery is under way. Any reader can claim a closed window, so the second condition is what protects a cell that somebody bills. Leaving the route to operators alone was rejected, since every `tally --drop-cell` under TLS would then wait for a person.

**Second fix.** A sole reader could still close a new cell before its biller had registered. A cell that has never had a host now needs an operator.

**Cost.** With TLS, dropping a cell that has other registered readers needs an operator. A reader that claims to bill a cell whose hosts have all left, and at which nobody else is registered, is believed. It is either the biller, or nobody bills that cell, and in both cases new hosts would go unbilled.

**Test.** `TestBug2093OnlyAnOperatorOrItsOnlyBillerClosesACellToHosts`. `TestEachRoleDoesOnlyItsOwnJob` now has every route of a replica.
