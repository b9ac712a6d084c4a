# A second reading of the fault tests

The tests that changed with the clocks' rule, the comparison of copies and the shorter election were read again, by a model that had written none of them.

| Test | Finding |
| --- | --- |
| `endIfLeftAhead` | Too loose. It ended a stalled run of a misled cell if any event was ahead of the time, and callers date some a few seconds ahead all the time. It now takes more than sound clocks allow. |
| The stories' `whole` | It took the corrected time in `reported_time` for the daemon's own, so two of the default seeds failed. A story's event must now also be billed at its daemon's time unless a clock failed. |
| A clone whose log has expired | It had lost the case of as many events as the original. That is back. |
| `host retire` with two running epochs | Stricter, but nothing now reaches the hint that another epoch is connected. |
| `latestGrant` | Wider than before, by the earlier life's frontier. The check by true time still holds each such stamp, so it stands. |
| `celltime`, the released journals, the election, the transcripts, the shipper's recoveries | As strict or stricter |

[Instances](186-one-sandbox-in-two-cells.md) had been written three times by one author, and so had their stories. A new generator moves one name among three cells, with overlaps of up to half a minute, old hosts that
go on renewing or fall silent, and names that are used again. None of 30,000 histories is billed wrongly. The rules from before instances get 2,074 of 3,000 wrong.
