# A restore deleted other people's files

**How it showed.** `cell recover --from --dir D` deleted every file in `D/log`, and took a journal's directory.

**Found by** the review of release 0.2.0, by a model.

**Cause.** It opened the directory as a replica's before it looked at it, and a log that cannot be opened was destroyed whole.

**Fix and cost.** It first checks, with no write, that the directory has only what an empty replica or an earlier restore leaves. Of the same kind: `plimsoll store` refuses to make a log among other files, and destroying a log removes only the names that a log uses.

**Test.** `TestNeitherARestoreNorAReplicaChangesADirectoryThatIsInUse`.
