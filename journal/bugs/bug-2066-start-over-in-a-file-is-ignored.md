# Bug 2066: `start-over` in a config file was accepted and ignored

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** It passed `--check-config`, and no row was sent again. So did `PLIMSOLL_START_OVER`.

**Cause.** Flags for the command line alone were skipped, while their keys counted as known.

**Fix.** Such a setting is refused by the command that it is meant for. That includes `from` for `cell recover`.

**Cost.** A file that has the key must lose it.

**Test.** `TestAFlagForOneRunIsRefusedInAFileOrAVariable`.
