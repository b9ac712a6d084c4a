# Bug 2453: Python reported an append of 70 MB as `unavailable`

**Found by** a model that tested the clients from outside.

**Showed.** `Agent.append` raised `unavailable`, for a broken pipe. That code tells the caller to retry, and no retry could succeed.

**Cause.** The agent answers `too_large` at once, discards up to 64 MiB of the body, and closes. The client gave up when its write failed, and never read the answer.

**Fix.** After a write that the server has cut short, the client reads the reply. Only if there is none is the server `unavailable`.

**Cost.** None.

**Test.** `test_bug_2453_a_refusal_that_cuts_the_body_short_is_reported`.
