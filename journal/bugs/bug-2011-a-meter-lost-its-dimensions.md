# Bug 2011: a meter lost its dimensions

**Found by.** A model that tested release 0.4.0 from outside.

**Showed.** A sleeper's storage was billed on a line with no dimensions after a restart, or after 8,192 other sandboxes had stopped.

**Cause.** Only the tracker's memory had a stopped sandbox's dimensions. The journal's list forgot them after five minutes, and a history need not have stopped sandboxes.

**Fix.** The list writes the dimensions that it forgets to the file `running.dimensions`, and the tracker asks the journal when it does not know. The file is synced with the list, so a stop costs no further sync.

**What failed.** Refusing the meters of unknown sandboxes was rejected, since a daemon may meter a name that it never started. Keeping the dimensions in the clients would not outlast a daemon's restart.

**Cost.** A file of about 20 bytes and the dimensions for each stopped sandbox that has some, and up to 4 MiB of memory.

**What is left.** The file keeps at least 100,000 names if `--max-bytes` has room, and forgets ended sandboxes before sleepers. It lacks the sandboxes that stopped before the upgrade, or on a journal that has been replaced.

**Tests.** `TestBug2011…` in `host`, and `TestTheLastDimensionsOutliveRestartsAndRewrites`.

**Area.** agent
