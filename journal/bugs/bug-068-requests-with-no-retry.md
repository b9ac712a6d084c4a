# Opening and pinning had no retry or time limit

**How it showed.** A connection that was lost at a start, or at a change of cells, ended `tally` or hung it.

**Found by.** The review of release 0.2.0.

**Cause.** Those two requests did not go through `ask`.

**Fix and cost.** Both do. Opening is tried again only if a server was reached and then failed, since anything else may be a mistake in the settings. Each PostgreSQL server has 15 s to connect. The first fix kept the cap of 64 minutes on a request, which would have kept a long upgrade from ever finishing. There is now no cap.

**Tests.** `TestABillerStartsWhicheverReplyIsLost` and `TestARequestThatIsSlowGetsAsLongAsItNeeds`.
