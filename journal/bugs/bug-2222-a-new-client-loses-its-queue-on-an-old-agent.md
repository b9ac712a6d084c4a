# Bug 2222: a new client loses its queue on an old agent

**Found by.** A model that tested the fix of bug 2205 from outside.

**Showed.** A Python or TypeScript client worked with an agent of release 0.4.0 until that was away for 63 s. The queued changes were then refused as `invalid`, and not billed.

**Cause.** A change that has waited a minute has the field `waited_ms`, which that agent does not know. A tracker needs an agent of its own release or later, but nothing checks that when it starts.

**Fix.** The field matters only for a change that is older than `--max-late`. The agent now names that limit, and a client gives the field only to a change that is half as old. It gives none to an agent that names no limit.

**Cost.** None. The refusal remains only if the agent goes back to 0.4.0 during an outage of over half of `--max-late`.

**Tests.** `test_bug_2222…` in `clients/python`, and one in the TypeScript client.

**Area.** trackers
