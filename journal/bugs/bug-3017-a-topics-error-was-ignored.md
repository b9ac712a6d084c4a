# Bug 3017: an error in a Kafka topic's settings was ignored

**Showed.** It was found by reading. The check for compaction was skipped.

**Cause.** Only the request's error was looked at.

**Fix.** The topic's own error fails the step.

**Test.** `TestATopicWhoseSettingsDrawAnErrorGetsNoRows`.
