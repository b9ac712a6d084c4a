# Bug 2020: append saved part of a bad file, and named the wrong event

**Found by** a model that tested release 0.4.0 from outside.

**Showed.** Line 20,000 of a file reused the id of line 5. `append` saved 15,815 events, and blamed "event 4185". With `--stream`, it left out sound events before the mistake.

**Cause.** The first pass checked only each event's form. The agent found the rest one request at a time, and counted within that request.

**Fix.** If a file takes several requests, the agent first judges every event that has an id, a time or a hold, through `POST /v1/events/check`, which saves nothing. Events that share an id and differ go to it in pairs, so only the agent decides what is a retry. Each event keeps its line, and a refusal names it. A stream sends the events before the refused one again.

**What is left.** Another writer can use an id between the check and the append, and an event can grow too old in that time. An agent of 0.4.0 has no check.

**Cost.** The agent decodes such events twice, if their file is over 1 MiB. `append` keeps about 30 bytes for each id.

**Tests.** `TestAMistakeThatOnlyTheAgentCanFindIsNamedByItsLine` and `TestAFileCanRetryItsOwnEventWithATime`.
