# Bug 3018: six untruths on the status and fleet pages

**Found by** a model that used the pages as an operator would.

| Showed | Fix |
| --- | --- |
| A name with a stray space gave "No usage by acme". | The trimmed name is tried next, and a name with unseen characters is quoted. |
| A tenant with only meters opened as zeros. | The page opens at the first amount that the tenant has. |
| A refund was plotted like usage. | It has its own colour and key, below a line at zero. |
| Windows from before the cell were listed as sealed. | The cell's first watermark seals them all at one cursor, and the page leaves out those. |
| A search for `lost` listed a host named `lost-and-found`. | A state finds only the hosts in it. |
| A new count took the focus from its button. | The button stays, and the focus follows it if it moves. |

**Tests.** `TestBug3018…` in `internal/testing/e2e/opstest`, one for each.

**Area.** operating
