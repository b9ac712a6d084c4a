# Bug 24: a host retired, and its other journal had not

**Showed.** A machine with a backlog booted without its volume, and enrolled a new journal. `--retire-on-exit` exited 0 with 5 of 105 events landed.

**Cause.** A welcome listed only the epochs that the journal descends from. `host retire` asks for the host's other epochs over HTTP, which a host's certificate cannot.

**Fix.** The welcome also lists the rest (`Welcome.others`), and `Retire` fails if there are any, as `host retire` does. A second call connects again, so it succeeds once they have left.

**Cost.** Of two machines that run under one name, the first to stop exits 1. An older replica sends no list, so the replicas must be upgraded first.

**Test.** `TestP6RetireFailsWhileAnotherJournalOfTheHostHasNotLeft`.

**Who found it.** The review of release 0.2.0, by a model.
