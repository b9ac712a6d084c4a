# Bug 27: WaitLanded vouched for damaged events

**Showed.** It returned nil with 3 of 5 events damaged.

**Cause.** It looked only at the present epoch, and a fork numbers afresh what it could carry.

**Fix.** Each standing says which epochs owe events that this journal has saved (`Down.owing`), and `WaitLanded` fails while there are any. An epoch that stalls only for another copy's events does not count, but one does that a witness saw go further. The error ends when a copy lands the events or their loss is declared. Once the journal has met a recovered cell, it also disregards what only the earlier life had acknowledged.

**Cost.** A journal that has had several epochs needs one welcome after a start before it can answer.

**Tests.** `TestP1WaitLandedFailsWhileDamagedEventsAreOwed`. `TestWaitLandedVouchesForACopyWhoseOriginalIsAway` guards against failing too often, and passed before.

**Who found it.** The review of release 0.2.0, by a model.
