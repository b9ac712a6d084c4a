# Bug 2400: the rescuer sealed a namesake's journal that had never enrolled

**Found by.** A model that read the code of release 0.4.0.

**Showed.** A program gave the directory of a new host with the same name, which was meant for another cell. The rescuer sealed it and enrolled it in the wrong cell.

**Cause.** A machine can die before it hears its first epoch, so any journal that was still asking for one passed. Such a journal does not yet record its cell.

**Fix.** `GET /v1/hosts?host=` gives a digest of the id under which each epoch enrolled, and such a journal must be asking under that id.

**Cost.** Against a cell of an earlier release, which gives no digest, that one kind of journal is left to `host adopt`.

**Test.** `TestBug2400AJournalThatNeverEnrolledMustBeTheOneThatTheCellHeardFrom`.
