# Bug 5127: the rescuer could not adopt a new host

**Area.** operating

**Found by** a model that cut off the reply to a host's first enrolment. Release 0.6.0 has this bug.

**Showed.** A host died after the cell had enrolled it, and before it heard its epoch. Every attempt failed with "a new journal needs the name of its cell", so the cell's bills waited for a person.

**Cause.** Such a journal knows no cell yet, and the rescuer did not pass on the cell's name.

**Fix.** It passes the name. It has already checked that the cell has heard from this very journal.

**Test.** `TestBug5127AHostThatDiedBeforeItHeardItsFirstEpochIsAdopted`
