# A publication of all tables stalled `--by-tenant`

**How it showed.** PostgreSQL refused every delete from `closed_tenants`.

**Found by.** The review of release 0.2.0.

**Cause.** The table has no key, since a B-tree refuses long names, and so had no replica identity.

**Fix and cost.** Format 4 gives it `REPLICA IDENTITY FULL`.

**Tests.** `TestTenantsAreClosedUnderAPublicationOfAllTables`, on a new and an upgraded database.
