# The fleet at a glance

With twelve cells, finding who held an hour took twelve runs of `status`.

**One question, two faces.** `sys/survey` asks a cell, for `status` and for the biller alike. The two pages share their scripts, and the fleet's gives each cell's answers to the very function that judges a cell's own page. `status` prints facts and no verdict, so that function needs no twin in Go.

| How the page learns of the cells | Verdict |
| --- | --- |
| From the biller's own streams | They have no holders, and they stand still just when the page is wanted. |
| The browser asks each cell | Every replica would have to allow another origin. |
| One request to the biller for each cell | A browser has six connections, so six frozen cells would freeze the page. |
| One request, answered from each cell's latest report | Chosen. It waits half a second for new ones, and a report over 6 s old counts as none. |

**A cell that is silent has no watermark, and so neither has the fleet.** The lowest of the others is given under another name, so that no script can close an hour on it.

**The biller's own reader is left out of each cell's verdict.** When one cell stalls, the biller falls behind in all the others, and eleven healthy cells would turn red for the twelfth's fault. The page compares the database with the fleet's watermark instead.

**A list in a config file** used to be one cell's replicas to `status`, and is several cells to `tally`. If every item is one address, `status` asks them whose they are.

On a phone, the cell page's stacked rows made twelve cells fill two screens. Each now takes a line or two.
