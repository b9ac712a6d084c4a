# Bug 241: the shift of a fast clock moved an event later

**Showed.** Seed 184 of `TestP9`, once a change to the recall had altered its schedule. A caller's time was 6 s ahead, and was saved at the moment of its append. A shift of -293 ms then put it 51 ms later.

**Found by** the simulation, for the author of another fix.

**Cause.** A shift put every such event at the end of its spell, however long that was.

**Fix.** Under a fast clock the event stays where its append put it, if that is earlier. Shifting that time too would be exact, but a shift that is made again after a restart could not tell that it had been.

**What remains.** Under a slow clock it still goes to the spell's end.

**Test.** `TestP9AFastClocksShiftNeverDelaysATimeThatWasTooFarAhead`.
