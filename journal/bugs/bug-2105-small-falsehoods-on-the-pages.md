# Bug 2105: five false details on the pages

**Found by** a model that tested release 0.4.0 from outside, in a browser.

| Showed | Cause | Fix |
| --- | --- | --- |
| "With 1 spare", when the spare was dead | It counted members. | It counts the spares that serve. |
| "Lost /0" | The loss of a cell names no host. | "Lost every host in" that cell |
| A link to a dead replica | Every known address was linked. | Both pages link only replicas that answered. |
| A standby read as the leader | The page was not told the biller's role. | `/v1/fleet` has `biller.standby`, and the page says so. |
| 9007199254740993 was one too low | Sums were floating-point numbers. | They are `BigInt`, and are divided only to be shown. |

**Cost.** One more field.

**Tests.** Those of internal/testing/e2e/opstest/page_truth_test.go.

**Area.** operating
