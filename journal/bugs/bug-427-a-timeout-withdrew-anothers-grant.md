# Bug 427: a claim's timeout withdrew the grant request of another that still waited

**Showed.** Two claims of one tenant waited on a host that was cut off. The first timed out, and the link came back. The second got `no_grant` from a connected host, in five of six tries.

**Found by** a tester, from another tester's lead.

**Cause.** The end of a call withdrew the wish for each of its tenants, whoever else waited. Only the next sweep asked again.

**Fix.** A wish stays while any waiting call has that tenant. It costs a search of the waiting calls when one that waited ends.

**Test.** `TestACallThatWaitsGetsItsGrantThoughAnotherHasGivenUp` failed before the fix. The tester's script passes.
