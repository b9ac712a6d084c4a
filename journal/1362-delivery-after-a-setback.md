# Delivery after a setback

A state that is restored with the billing database looks like one that paused. The stream now says when the cells have found that the database went back.

A state is taken to have gone back too, unless it has ever been past the restored point, or its process has run since before the cells last heard from the database. So a failover needs no person. Kafka keeps its own place, and ignores setbacks. Stripe stops as `state_lost`, and a webhook lists `not_compared`.

Doubting every state that is short of the setback's end was rejected. It would stop each delivery that merely lagged when the database was restored. So a state from a later backup than the database's is left to Stripe's probe.

**A restart during a failover** looks the same as a restore, and the test that kills everything stopped on one. So Stripe goes on if the restored point is under two hours old, and the state's entries and prefix are unchanged. A restored state then repeats an identifier, and Stripe stops it. That misses an edit of the entries which was made in those hours and was lost with the state.

**Ids.** Rows and markers begin with the database's prefix. A state remembers that prefix, and stops at another, since the same usage could otherwise be charged again under new ids.

**Since bug 3340,** a state that goes on though it may have gone back lists `not_compared`.
