# Bug 3023: many held tenants stop `--by-tenant` for all

**Area.** store

**Showed.** 26 hosts went away with grants for 364,000 tenants. No other tenant's window closed, and nothing said why.

**Cause.** The list of held tenants had to fit in one frame. A replica left out a list of over 16 MiB.

**Fix.** Such a list follows its frame in parts, and the reader joins them. A reader of 0.5.0 takes the parts for heartbeats, so it never sees half a list. Each 4 MiB puts the next list off by a second, unless the frontier moves. A page over HTTP has no limit on the list.

**Test.** `TestBug3023AReaderIsToldWhoIsFinalThoughTheHeldTenantsFillSeveralFrames`.
