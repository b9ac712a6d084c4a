# Bug 2051: held usage was charged after its tenant became `unbilled`

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** Stripe was first sent 900 tokens after the edit.

**Cause.** A waiting event followed only a changed customer id. It no longer knew its amounts, so nothing else could apply to it.

**Fix.** It keeps its amounts, and goes by the whole of the present mapping; see [entry 631](../631-one-check-before-a-stripe-event-is-sent.md).

**Cost.** About 200 bytes for each unsent event.

**Test.** `TestAWaitingEventGoesByTheMappingAtTheTimeOfSending` and the rest of `remap_test.go`.
