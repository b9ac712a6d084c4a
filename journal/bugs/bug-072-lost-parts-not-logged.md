# A failover that lost only parts logged no error

**How it showed.** Rows that `--by-tenant` had closed vanished and were closed again, in silence.

**Found by.** The review of release 0.2.0.

**Cause.** A reload compared only the end of the last whole window.

**Fix and cost.** It compares how far every tenant was closed.

**Tests.** `TestP10ADatabaseThatLosesOnlyPartsIsReportedAndFollowed`.
