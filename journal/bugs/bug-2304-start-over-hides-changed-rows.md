# Bug 2304: after `--start-over`, changed and vanished rows were silent

**Found by** a model that read release 0.4.0.

**Showed.** A webhook or a Kafka consumer dropped a changed row as a repeat, and nothing named it.

**Cause.** The state kept nothing of a row that was sent.

**Fix.** It keeps digests, and lists the differences; see [entry 632](../632-starting-over-compares.md).

**Cost.** A hash of each row, and about 30 bytes for 45 days.

**Test.** `TestStartingOverKeepsRefusedRowsAndListsWhatHasChanged`, `TestEachRowArrivesOrIsListedThoughTheStateIsLostAndTheBillsChange`.
