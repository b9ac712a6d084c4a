# Bug 203: a retry landed twice after damage took its id

**Showed.** Damage took an event's record and its entry in the log of ids. After a reboot the clock showed its time again, and the retry passed for a fresh event. Seeds 700605 of `TestP1ToP8` and 48100148 of `TestP7AndP9`.

**Found by** the author of the fix for bug 19, with fresh seeds.

**Cause.** The journal recalled from the cell only the ids of its host's other journals.

**Fix.** A start records which of its own ids it has lost, in `recalled`, and the journal reads those from the cell's log before it ships. A retry is then a duplicate. One that was saved meanwhile is never sent. A damaged file of recalled ids is read again too.

If the first try never landed, the retry is saved and lands once. That is the case of 700605, where the simulation's rule was wrong: it wanted a refusal, which fresh events would have got too. For a damaged event whose time the clock has shown again, it now wants one landing, with the place, time and order of one of the tries, and only if the disk has lost both the record and the id. Both seeds already passed before that change, but only as the extra reading changed their course. On the code before the fix, the new rule passes 700605 and still fails 48100148, which landed twice.

**Cost.** One reading of the host's events after such damage. `recalled` has two new fields.

**What remains.** The log has no id to find if it was local and the retry has another time than the first try, or if the log has expired.

**Test.** `TestP1ARetryIsKnownThoughDamageTookItsIDAndTheClockShowsItsTimeAgain`.
