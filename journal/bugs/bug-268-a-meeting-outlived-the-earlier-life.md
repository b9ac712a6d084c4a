# Events that the earlier life billed during a recovery were billed again

**How it showed.** A journal reached a recovery, then the cell's first life, whose replicas had come back, and then the recovery again. With no `--bills`, it took the events that the first life had billed meanwhile for too new to be in doubt. If its epoch had been declared lost, they landed again in a later window.

**Found by** the author of the fix of bug 265, a model.

**Cause.** The note of the meeting was replaced by a meeting with another recovery, but not by one with a first life.

**Fix.** A welcome from any other life ends the note, in the earlier epochs too.

**Cost.** One more write of the state in that case.

**Test.** `TestP7WhatAnEarlierLifeLandedAfterTheMeetingIsInDoubt`.
