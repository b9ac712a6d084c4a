# Bug 4360: a dropped rack read the whole log

**Area.** agent

**Showed.** In `big-fleet`, 3,400 hosts were cut off for 15 s. Those with `--ack landed` were dropped. On one machine, 119 of 432 then read their cell's whole log. Five cells' watermarks were still waiting for them 70 s later, and two leaders that were looked at had no idle core. The log was four minutes old, and in a real cell the reading covers a day.

**Cause.** Each had a batch that had landed, but whose acknowledgement was lost in the cut. The welcome that ended the epoch said how far it had landed, and the journal did not record that. So the next epoch read the log for the ids of those few events. [Bug 880](bug-880-a-journal-took-its-own-landings-for-anothers.md) had left that reading in, as harmless.

**Fix.** A journal whose epoch has left records how far that landed, if the names and the checksum agree, before it asks for the next. If it is killed before the next has begun, it may still read the log.

**Test.** `TestBug4360ADroppedJournalReadsNoLogForItsOwnLastEvents`.
