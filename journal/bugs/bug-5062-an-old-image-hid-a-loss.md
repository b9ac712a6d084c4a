# Bug 5062: an old image hid a loss

**Area.** biller

**Found by** a model-run test of 0.6.0 on real processes.

**Showed.** A host was declared lost, and then restored from an older image. `bills` stopped warning, and said that the host had returned and been billed. 1 of 101 tokens had been.

**Cause.** Any epoch that goes on from the lost one counts as its return.

**Fix.** The note now says what is still missing if the host came back from a backup or an image. The biller cannot say which happened: an image of a whole machine keeps the journal's inodes and witnesses, and the cell never heard of the later events.

**Test.** `TestBug3015BillsSaysThatALostHostHasSinceBeenBilled` awaits the note.
