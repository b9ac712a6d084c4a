# Bug 506: a setting took another command's meaning

**Showed.** With the agent's file, `read` took `host:` for a filter and exported 1 event of 10. An archiver's `retain` would trim a replica.

**Fix.** See [the decision](../332-one-file-for-several-commands.md).

**Tests.** `TestASettingNeverTakesAnotherCommandsMeaning` tries each case as a file and as variables. `TestASectionGivesSettingsToOneCommand`.
