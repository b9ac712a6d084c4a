# Bug 740: a start that an unseen clock had dated ended its own run

**Showed.** A fast clock dated a start while the journal failed. The next history gave the start again with its bare time, which was later than the listed change. The tracker saved a `missing` note before that time, and 12 s were free.

**Fix.** The note follows the take in its append, and the journal leaves the note out if the take is a duplicate.

**Test.** `TestBug740AStartThatAnUnseenClockDatedDoesNotEndItsOwnRun`.
