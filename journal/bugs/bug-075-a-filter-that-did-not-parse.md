# A filter that did not parse was dropped

**How it showed.** `?tenant=acme;eu` gave every tenant's events, and `?cursor=C;limit=10` started again.

**Found by.** The review of release 0.2.0.

**Cause.** `URL.Query` leaves out what it cannot parse. A repeated cursor, and a misspelt or repeated filter on the hosts or the watermark, were dropped likewise.

**Fix and cost.** Every server refuses such a query before any route sees it. The routes for events, windows, hosts and the watermark also refuse an unknown or repeated parameter, so a client that adds one of its own must stop.

**Tests.** `TestAQueryThatWouldLoseAParameterIsRefused`, `TestAFilterOnHostsOrTheWatermarkIsNeverDropped`.
