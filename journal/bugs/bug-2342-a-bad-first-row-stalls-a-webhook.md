# Bug 2342: a bad first row stalls a webhook with one tenant

**Found by** the model that fixed bug 2341.

**Shows.** The state knows of no row that the URL has taken, because the state or URL is new, or after `--start-over` or an upgrade from 0.4.0. Each active tenant's next row draws a 500. Delivery then stalls with an error until another tenant has a row. Nothing is lost.

**Cause.** The endpoint may be down, and there is no row to repeat as a test of that.

**Not tried.** The tenant's next row would do as a test. But an endpoint that had just recovered would take it out of order.

**Test.** `TestABadRowIsSetAsideThoughTheEndpointHasNeverTakenOne`, expected to fail.

**How it ended.** If no row was ever taken, the page's last row tests the endpoint. An endpoint that recovers at that moment gets it before its turn. The test passes.
