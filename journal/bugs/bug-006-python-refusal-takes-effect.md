# A change that Python refused took effect

**How it showed.** A start with a label that was no text was refused, and then renewed and billed. A name that was not UTF-8 ended the thread that renews. Found by the review of release 0.2.0.

**Cause.** The tracker changed its state before anything was checked. Go checked first, but also renewed a start that the journal refused for its age.

**Fix.** `Change.check` comes first, and in both languages state moves only once the journal has saved the change. A change whose caller has stopped waiting takes effect even if it is
then too old, or a sandbox would be renewed for ever. Python leaves an unfit change out of the history with a warning, as the example daemon of 0.2.0 kept those.

**Cost.** Python repeats the limits of an event.

**Tests.** `test_a_refusal_changes_nothing`, and "a start that the journal refuses" in `TestATrackerSavesOnlyWhatRan`.
