# Telling readers who is final

The log has the frontier and every change of grants, so a reader could work finality out. It would need the whole ledger from the cell's first entry,
in every language. A replica has that ledger, but only as of the last entry that it applied.

| Form | Fault |
| --- | --- |
| The reader polls `GET /v1/windows/{start}` | Its answer is for a cursor that the stream has not reached or has passed, so the count cannot be checked. It takes a request for each open window. |
| A manifest with `held_tenants` for each open window, in each page | 2,160 lists a second after six hours of 10 s windows. |
| **One record: the frontier, each held tenant's watermark, and one tally for all open windows behind it** | Chosen. It grows with the held tenants, and not with time. |

A stream that has caught up asks the ledger, and then ends its next frame at exactly the entry that the answer is about. So the tally is of
just what the reader has, and a reader that missed an event stops before it closes anyone. The ledger's part on the replica's loop is a copy of the producers that are behind; the map is built off it.

Asking once a second would add half a second to the average close. The entry that raises the frontier is in the stream anyway, so passing one
makes the stream ask at once. The second is only for tenants that a returning host releases.

A reader that is catching up gets no answer, and needs none: the first that it gets covers everything before.
