# Bug 6033: a stuck biller need never let go of a backlog

**Area.** biller

**Found by** a model that read the pacing of a return.

**Showed.** A biller at the cutoff that bills nothing should stop pacing after two minutes. It could go on for as long as it was stuck, while the passed hosts gained only a quarter of a second in each second. Only the test showed that. In one run on real processes, with another cell down, the biller let go after 123 s both before and after the fix.

**Cause.** Two things began the two minutes again. One was any answer in which the cell did not wait, and it does not while it lands one of the turns that it allows whatever the biller says. The other was taking up a position, even the same one again, as when reading is stuck.

**Fix.** Once a cell has waited, only a position that has moved begins them again.

**Rejected.** A shorter limit. A large fleet's slice or a cell's election takes seconds, and a biller that lets go then must bill the whole return before its next close. The limit delays only the proof, and readers that go by the watermark.

**Cost.** None.

**Test.** `TestBug6033ABillerThatIsStuckLetsGoWhateverStands`.
