# Bug 897: a busy copy never took an epoch of its own

A copy of a journal lands what it shares with its original, and then asks for its own epoch. A copy can also be the first to enrol an epoch that was requested before the copy was made. The cell then lists the copy's present run under that epoch, and each welcome allowed every event saved so far. A busy host saved more during each handshake, so it never caught up. A copy sends no bound, so it held the watermark for good. Nothing was lost.

Seed 5100057 of `TestP11` found it. A copy now lands, under an epoch that it does not own, only what it had saved at its first welcome. It carries the rest to its own epoch. `TestABusyCopyThatEnrolsItsOriginalsEpochGoesOnUnderItsOwn` fails without the fix.
