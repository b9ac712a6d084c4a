# Bug 503: an interrupted `append` saved events twice when it was run again

**Showed.** A file of 150,000 events with no ids was interrupted and appended again. 191,498 were billed.

**Fix.** A run keeps a record until it finishes, and gives ids to events that have none. See [the decision](../331-resuming-an-append.md).

**Tests.** `TestAnInterruptedAppendThatIsRunAgainSavesEachEventOnce` loses requests and replies by seed, and must catch an agent that ignores ids. The other tests of `append_resume_test.go` cover inputs that are only alike.

**Another name for the agent.** A rerun under a second DNS name of the agent saved everything again. Names cannot be compared, and two cells can have hosts of one name, so a rerun to the same port under another address now asks for `--resume` or `--no-resume`. `TestAnAppendToWhatMayBeTheSameAgentNeedsAChoice` shows it.
