# Bug 1012: a lost id was not read from a copy's epoch

In seed 33000436 of `TestP10`, at commit fa90e907, an event landed twice. Damage took the event and its id from a journal, and a clone landed the event under an epoch of its own. The damaged journal then saved a retry as a new event, and sent it.

A journal reads lost ids from the cell's log, but looked for them only at their own epoch and seqs. It passed over the clone's landing, because it had that event's name, and so assumed that it had the id.

A loss of ids now has every later epoch read again. While the journal stays in the damaged epoch, it also reads what other epochs land under its own names.

Test: `TestP1ALostIDIsReadFromTheEpochThatACopyLandedItIn`.
