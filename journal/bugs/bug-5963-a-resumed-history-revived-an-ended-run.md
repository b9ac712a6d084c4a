# Bug 5963: a client's own history revived a run that had been ended

**Area.** trackers

**Found by** a model-run test of the fix of bug 5927. 0.6.0 has it too.

**Showed.** As in bug 5927, but the daemon started the name again or cleared it up, and the agent then restarted. 24 s were charged for 5.

**Cause.** The fix judged only the last run of a history, and the client's resumed history went on past the dead one.

**Fix.** Each run is judged. One with no news and no stop gets no signs if the journal does not list it, and a start or a clearing-up follows it.

**Cost.** After a break, a look-up of an id for each earlier take and resize of a history.

**Test.** `TestBug5963…`.
