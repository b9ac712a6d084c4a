# Bug 102: a failed read made a replica delete its log

**How it showed.** One read of each manifest failed with EIO at the start of a cell's only survivor. It deleted its whole log. With `state`, it became an empty replica.

**Cause.** A file that could not be read was taken for a damaged one, and the remedy for damage overwrites. The same belief was in five more places:

- The scan of the last segment passed over what it could not read, and then cut the file there. After a power cut the mark is stale, so that cut acknowledged entries.
- An unread witness or `clock` counted as missing, and was then overwritten. So did both checkpoints, and the mark.
- A shelf's copy was mended in place, though it might be the only good one.
- An index that was rebuilt during failed reads was saved.
- Entries that once failed to read stayed "damaged" until a peer sent them, so a lone replica or a survivor never served again without a restart.

**Fix.** A start fails, with the read's error, unless the other copy is good or the unread bytes lie among entries that are kept anyway. A shelf is mended by a rename.
Damaged entries are read again every second.

**Cost.** A replica exits at every start if a bad sector is in both copies of a file, in the mark, or at the very end of its log. It used to discard what was there.
The operator now decides that, by emptying the directory.

**Tests.** `TestP3ReadsThatFailAtAStartLoseNoEntry` fails each read of a start in turn. Also `TestAShelfThatCannotBeReadOutlivesAFailedMend`,
`TestP3AReplicaThatCannotReadAFileExitsAndLosesNothing` and `TestEntriesThatCouldNotBeReadAreTriedAgain`. `TestDamagePastRetentionThatNoPeerMendsHasExpired` only reported damage
in an intact log, which a second read now clears. It flips a bit as well, and checks the same.

**Who found it.** The review of release 0.2.0, by a model.
