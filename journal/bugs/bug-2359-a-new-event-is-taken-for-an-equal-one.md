# Bug 2359: a new event is taken for another journal's equal one

`TestANewEventIsTakenForAnotherJournalsEqualOne` shows it.

**Found by** a model that read the limits of release 0.4.0.

**Showed.** An event with a new id is answered as a duplicate, if another journal of the host landed one with no id, the same content and the same microsecond.

**Cause.** Release 0.2 landed events with local ids with no trace of those ids, so retries of them are known by their content.

**Fixed part.** Release 0.2 had no `usage` events, sizes or dimensions, so an event with any of those is no longer matched. `TestP1NewUsageIsNotTakenForAnotherJournalsEqualUsage` checks that.

**Why the rest is open.** The match could be kept for events that release 0.2 landed, if the log said which those are.

**Tried.** A narrower match passed this bug's test. But it hid keys that `recall/misnamed.go` needs, so events could land twice, and it was not kept.

**How it ended.** The match by content is gone, with release 0.2's local ids. `TestBug2359…` in `internal/agent/journal` passes.
