# Bug 334: a shift made the list forget a sandbox's last take or stop

**Showed.** A sandbox was claimed, and its host rebooted 600 s slow and saved a renew before it reached the cell. Once that was shifted, a renew or a reap that was dated 8 s ahead of the wall clock landed ten minutes before the claim. A run of 13 s was billed as 73.

**Found by** a tester, with the promise check.

**Cause.** After a shift, the list took each sandbox's last turn from a table of only the events that had not landed. That has none if they are all renews, and no time for it if they are all stops.

**Fix.** `Turn.corrected` takes from that table only what it knows. The turn is also corrected if the sandbox's last event already had a right time.

**Test.** `TestP9AShiftForgetsNoTakeOrStop`, of which four cases fail without the fix.
