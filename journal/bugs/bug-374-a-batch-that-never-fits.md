# Bug 374: a batch that could never fit stopped a tracker for good

**Showed.** Under `--max-bytes 4MiB`, 200 queued starts with large labels got `journal_full` at every try, and nothing more was saved.

**Found by** a tester, a model.

**Cause.** A batch was halved only for a refusal. A journal on a nearly full disk cannot tell that one will never fit.

**Fix.** Both trackers halve it after `journal_full` too.

**Cost.** A few small appends after a full journal, until the size has doubled back.

**Test.** `TestATrackerSplitsAnAppendThatNeverFits`.
