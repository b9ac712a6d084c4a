# 2090: The features that were taken out

**Problem.** Much was built after 0.6.0 and never released: numbered blocks, a faster biller, many fixes, and several features. Its own history was lost, so it came in as one commit, eace1cab. Release 0.7.0 only fixes what is broken.

Entries 1700 to 2001, and bugs 3800 to 4401, describe that work. They call it 0.6.0, and put its formats in level 3 and database 7. They are now level 4 and database 8.

**Choice.** Keep the work, since a fix to the slower system would be lost later, and take out each feature in a commit of its own. Reverting that commit restores the feature. Whatever it stores then needs a new version.

| Feature | Entries | Taken out by |
| --- | --- | --- |
| The collectors, `id_since`, and `GET /v1/trackers/TOKEN` | [1840](1840-collectors.md) | 52546dd8 |
| `plimsoll adjust`, amendments, and the black-box check of those and of sums | [1820](1820-amendments.md) | ed014746 |
| Hosts' labels, and `rescue --zone-label` | [1781](1781-rescuing-a-zone.md) | 33500706 |
| `bills --sum`, meters by sandbox, usage by day, tenants over an amount, and adjustments in the stream | [1800](1800-summing-a-month.md) to [1803](1803-adjustments-in-the-stream.md) | 502c843d |
| The comparison with Flink | [1860](1860-the-biller-against-flink.md) | b6bde50f |

Bugs 3980 to 3982, 4020, 4021, 4024, 4100 to 4102, 4240 and 4401 were in those features, and went with them.

**What stays.** `GET /v1/usage` keeps its quick reading of a long range, and the subtotals behind it. The rescuer keeps its quicker pace. The fix of [bug 3021](bugs/bug-3021-power-returns-without-a-replica.md) stays, with [two holes closed](bugs/bug-5460-a-kept-time-was-outvoted.md).
