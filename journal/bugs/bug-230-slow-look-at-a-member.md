# A member's forwarded request failed if the leader was slow to reach it

**How it showed.** The leader said that a member was none, and the caller got `unavailable`. A test hid it by trying until it passed.

**Found by.** A tester, which is a model, on a second reading of that test.

**Cause.** The leader dials a member whose key it has not seen, and gave that 1 s, which one lost packet or a busy machine exceeds.

**Fix.** The look has the 5 s of any dial, and all addresses are tried at once.

**Cost.** Refusing another cell's replica can take 5 s if an address of the same machine hangs.

**Tests.** `TestAMemberThatIsSlowToReachIsServedAtItsFirstRequest`. Two other tests of members now allow no second try.
