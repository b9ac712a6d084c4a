# Bug 5924: a change of the past overruled an assumed end

**Area.** trackers

**Found by** a model-run test on real processes. 0.6.0 has it too.

**Showed.** A tracker had assumed a dead sandbox's end. The daemon gave an old, saved start again, and 33 s were charged for 3, with no mark. A repeated pause or a late resize did the same. After the start, an end as of now also charged the whole absence.

**Cause.** Each such change brought a `heard` note for the sandbox's last change, which overrules an assumed reap. The notes were queued before the journal had shown the change to be a repeat. Any take also made the tracker forget that the sandbox was missing.

**Fix.** Those notes wait until the change counts. If it does, and shows no run since, the end is assumed again after them. Only a take that is the sandbox's last change ends what the daemon's list said.

**Cost.** One event for such a late change. The time that is listed as `unwatched` then reaches up to it.

**Test.** `TestBug5924…`.
