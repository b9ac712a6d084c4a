# Bug 2420: a connected host's late meters passed for a jam

**Found by** a model that tested the fix of bug 2077 from outside. That fix caused it.

**Showed.** In a store that had entered its reserve, a host reported meters a minute late. The watermark stopped. With a short `--retain`, the host's other events were moved for nothing.

**Cause.** Any run of moved events counted as a moved backlog.

**Fix.** A run does not count if the host's bound soon passes it. Nor is any backlog kept out of the reserve if `--retain` is over a day.

**Cost.** With such a retention, a moved backlog that is larger than the store's free room still fills it.

**Test.** `TestBug2420LateEventsOfAConnectedHostAreNoJam`.
