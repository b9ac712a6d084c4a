# Bug 2057: after a restored state, a window never got its final marker

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** Kafka had all the rows, and only a marker with `refused: 1`.

**Cause.** The place named the state's refused rows, and not the markers that it owed.

**Fix.** It also names the last window whose final marker is owed. A state that lacks that window stops.

**Cost.** Such a state needs `--start-over`.

**Test.** `TestAFinalMarkerIsNotForgottenWhenTheStateIsRestoredToTheMiddleOfItsWindow`.
