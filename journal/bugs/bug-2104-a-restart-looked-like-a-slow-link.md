# Bug 2104: an agent's restart looked like a slow link

**Found by** a model that tested release 0.4.0 from outside, in a browser.

**Showed.** After an idle agent restarted on loopback, the cell gave its cause as `slow_link`, and then `not_arriving`, with advice to mend the link.

**Cause.** After a start, a journal keeps its bound still for 3 s, so that callers' retries keep their times. The leader was not told, and blamed the link for any late bound that it could not explain.

**Still open.** The host's report should say that it waits, and a late bound should then have a cause of its own. Give that the reason `backlog`, as `slow_link` has. With the reason `hold`, every returning host would stop the frontier for 3 s.

**Test.** `TestAHostThatHasJustStartedIsNotBlamedOnItsLink`, which expects the failure.
