# Bug 3015: "usage may be missing" outlasted the loss

**Showed.** The note stayed after a lost host had returned and landed everything.

**Cause.** Nothing recorded the return.

**Fix.** The biller notes when an epoch enrols that goes on from a lost one. Once that time is closed, `bills` says that the journal's events have been billed. An old image of the disk looks the same, so the note speaks only of what the journal held.

**Test.** `TestBug3015BillsSaysThatALostHostHasSinceBeenBilled`.
