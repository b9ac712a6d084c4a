# Bug 648: a stop that a fast clock had dated ended the next run at the agent's restart

**Showed.** The Python client's history began with the last run's stop, and then had the new start. By their times the two told a likelier life the other way round, so the agent assumed an end.

**Fix.** The client's history leaves out a confirmed stop that has no take before it.

**Test.** `test_bug_648_a_history_begins_with_no_confirmed_stop`.
