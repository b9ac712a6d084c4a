# Bug 1143: delivery to Stripe stood for minutes after a lost state

**Found by** a model that was testing delivery after release 0.4.0.

**Showed.** In two black-box runs, `deliver` made no progress and logged nothing for over two minutes.

**Cause.** Probably that it looked for each earlier event in the summaries, at 20 reads a second, while new windows waited. That was not proven, and the runs were not repeated.

**Fix.** The state stops with `state_lost`, and totals are compared after a person has answered; see [entry 630](../630-a-stripe-state-cannot-be-rebuilt.md). New windows do not wait for that comparison.

**Cost.** A lost state needs a person.

**Test.** `TestALostStateStopsAndThenSendsExactlyWhatStripeLacks`.
