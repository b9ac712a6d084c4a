# The limit on a request to the database never fell

**How it showed.** After six timeouts in a biller's life, each silent connection cost 64 minutes.

**Found by.** The review of release 0.2.0 suspected it, and the author of the fix showed it.

**Cause.** The count of timeouts was the biller's.

**Fix and cost.** Each request starts at a minute, and doubles only its own. A database that always needs longer costs that minute each time.

**Tests.** `TestTimeoutsThatHavePassedDoNotLengthenTheNext`.
