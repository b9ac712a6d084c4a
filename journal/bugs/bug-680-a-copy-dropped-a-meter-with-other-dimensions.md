# Bug 680: a cut-off copy dropped a meter that reused an id with other dimensions

**Showed.** A daemon gave one id to two `usage` events with equal amounts and different dimensions. A connected journal refuses the second. A cut-off copy confirmed it, and later left it out as a retry, so it was never billed.

**Cause.** The comparison left out the dimensions of every `usage` event, although only a tracker fills them in.

**Fix.** They are left out only if the id is one that a tracker makes for a meter with no dimensions of its own. Both events now land, as for any other reused id.

**Test.** `TestP1ACutOffImageLandsAMeterThatReusesAnIDWithOtherDimensions`.
