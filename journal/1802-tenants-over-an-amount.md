# Tenants over an amount are summed afresh

**Problem.** A spending limit needs every tenant's month so far. Asking for each in turn took 74 s a round for 20,000 tenants, with only their open windows.

| Option | Verdict |
| --- | --- |
| Keep each query's closed sums in the biller, and add each new window | Not built. It would be quickest, but takes about 100 MB for each `from` with a million tenants, and needs its own rules for restores and for closing by tenant. |
| **Sum each run of sheets when it is asked for** | Chosen. It keeps nothing, any biller can give the next page, and [subtotals](1800-summing-a-month.md) make it 14 times cheaper than the rows would. |

Each run's tenants share one preview. Their rows are summed up to where each one's preview begins, so the two parts meet as they do for one tenant.

A new tenant is in no table until its first window closes, and a runaway new tenant is just what a limit is for. So the listing ends with the tenants that the biller has met, less those with the numbers that it has been through. Listing the new ones first was tried on paper: a close between two pages then gives a tenant twice, the first time with too little.
