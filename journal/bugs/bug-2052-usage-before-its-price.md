# Bug 2052: usage was sent with a date that no invoice covers

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** 9,000 tokens from before a price was added to a running subscription were neither invoiced nor listed.

**Cause.** Coverage went by the subscription's start, and young events were not checked at all.

**Fix.** It goes by the item's creation, and every event is checked; see [entry 631](../631-one-check-before-a-stripe-event-is-sent.md).

**Cost.** Subscriptions are read for each window.

**Test.** `TestUsageFromBeforeItsPriceWasAddedIsListedOrMoved`.
