# A second damaged entry kept a survivor from ever leading, and a repeated recovery deleted the salvage

**How it showed.** The scrub had found only the later of two damaged entries. The recovery went back, met the earlier one, and did not lead. A second recovery deleted the copy of a wiped host's events, and the survivor still never led.

**Found by** a tester, a model.

**Causes.** There were three.

- A recovery cut the log at the first damage that it knew of, and had not read what came before.
- The blocked life wrote a checkpoint at the anchor, with its own founders, whose index was the end of its log. The next life had a shorter log, took those for later members than its own, and waited for an entry that it would never have.
- A recovery removed an earlier one's copy, whether or not that had landed.

**Fix.** A replica that knows of damage and has no leader, or is alone, reads from its anchor up to there, and a recovery waits for that. A checkpoint from before a life's first entry gives it no members. A recovery takes over an earlier one's copy and note, except for a host that has since landed other events, which may be retries.

**Cost.** One more read of the awaited entries before the damage. Both copies are on the disk until the salvage ends.

**Tests.** `TestP1ASurvivorSalvagesAllThatFollowsTwoDamagedEntries` was seen to fail for the first cause and for the second. `TestP1ARepeatedRecoveryKeepsWhatTheFirstHadSalvaged` covers the note. The tester's script passes.
