# Bug 2065: after a restart, a large bad row blocked every tenant

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** Ten other tenants' rows were never tried.

**Cause.** The endpoint was tested only with rows of the failing batch.

**Fix.** It is tested with the first rows of the whole page's last tenant, and of seven random ones. A full page of nothing but failing rows still looks like an outage.

**Cost.** Up to nine requests for each lane and try, while the endpoint answers only 500.

**Test.** `TestOneBadRowOrMarkerHoldsUpNoOtherWhateverTheEndpointAnswers`.
