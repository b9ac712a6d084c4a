# Bug 2339: held events were sent without a meter's new dimension

**Found by** a model that tested delivery on real processes.

**Showed.** Usage of two models was held. The meter then got `dimensions: [model]`, and Stripe got one event with no model.

**Cause.** A changed mapping could only take dimensions from an event.

**Fix.** An event that lacks a dimension is converted again from its origin. A difference or a piece of a credit gets `none`. An event that release 0.4.0 saved has no origin, and is held as `no_meter`.

**Cost.** Less than one step of rounding stays with the meter's old series.

**Test.** `TestAWaitingEventIsSplitByANewDimension`.
