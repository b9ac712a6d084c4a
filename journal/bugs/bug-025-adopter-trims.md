# Bug 25: an adopter trimmed by its own defaults

**Showed.** `host adopt` cut a `--keep 7d` journal to a day. After a restore from the archive, 6,001 of 24,001 events landed.

**Cause.** An adopter ran the agent's chores with the default `--keep`, and expired ids by the default `--max-late` in the same call.

**Fix.** An adopter never trims by age, since it cannot know what the agent was told. It still deletes landed segments if the disk is too full to seal. The rescuer adopts through the same code.

**Test.** `TestAnAdopterKeepsWhatTheAgentWasToldToKeep`. Its first draft passed without the fix, as it had only the open segment, which is never trimmed.

**Who found it.** The review of release 0.2.0, by a model.
