# Bug 193: a claim that was sent again to a new journal was not listed

**Showed.** `host retire` sealed a host whose sandbox ran, and 8 s were billed as 30.

**Found by** a tester. The fix of 18 brought it in.

**Cause.** The claim was a duplicate of a recalled id, and a duplicate noted nothing.

**Fix.** Such a duplicate is noted in the list as a saved event would be. A stop that follows it in a history ends the sandbox again, even if it is the journal's own. The recall itself still adds no sandbox, since a copy's may be on another machine.

**What remains.** The list is written at the next trim. After a crash before that, the sandbox is listed again at its next event.

**Tests.** `TestP9AClaimThatIsADuplicateOfARecalledOneIsListed`, `TestP9AHistoryThatIsSentAgainListsNoSandboxThatHasStopped`.
