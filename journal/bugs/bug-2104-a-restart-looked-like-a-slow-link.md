# Bug 2104: an agent's restart looked like a slow link

**Found by** a model that tested release 0.4.0 from outside, in a browser.

**Showed.** After an idle agent restarted on loopback, the cell gave its cause as `slow_link`, and then `not_arriving`, with advice to mend the link.

**Cause.** After a start, a journal keeps its bound still for 3 s, so that callers' retries keep their times. The leader was not told, and blamed the link for any late bound that it could not explain.

**Fix.** The host's report says that it waits, and a late bound then has the cause `awaits_retries`. Its reason is `backlog`, as that of `slow_link` is, so the frontier passes the host just as before. With the reason `hold`, every returning host would have stopped the frontier for 3 s.

**Cost.** One more field in a report, which an older leader ignores. An older agent is described as before, and so is any host until its first report arrives.

**Test.** `TestAHostThatHasJustStartedIsNotBlamedOnItsLink`.
