# Bug 3520: a standby went by its own last save

**Found by** a model that read the code while it had a standby inherit the leader's transcript.

**Shows.** A standby's first close could extend the leader's checkpoint with a transcript that did not suffice: a late change needed renews which that checkpoint hides. A restart then had to read the cell again, and listed the change as `not_retained` if the cell was gone. The reverse also happened: after one late change, however long ago, a takeover waited for the whole state to be saved.

**Cause.** The book had one flag for such changes, which only its own saves cleared, and a standby never saves.

**Fix.** The book keeps how far back each slice has reached, and compares that with the last save by either biller.

**Since then** the renews that a late change needs go with the transcript, and no save is needed ([bug 3841](bug-3841-a-late-event-made-a-close-wait.md)).

**Test.** `TestBug3520AStandbyKeepsTheRenewsThatALateChangeNeedsOfTheLeadersSavedBook`.
