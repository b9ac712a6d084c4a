# Bug 312: an earlier epoch's events were not compared with the host's other ids

**Showed.** An event waited in an earlier epoch of its journal, because a recovered cell lacked it or the disk had refused it. Its retry landed from another journal. Then it landed too, and a meter of 1 was billed as 2.

**Found by** a tester.

**Cause.** A recall left out only the present epoch's repeats, and none was made before an earlier epoch was sent again.

**Fix.** A recall also covers the events that earlier epochs have yet to send (`earlierrepeats.go`). A welcome for such an epoch makes a reading for it alone. The closed epoch already owes those events, so the leader takes from each hello which are repeats, and retires it without them (`intake/repeats.go`).

**Cost.** One more reading for each earlier epoch that is sent again, if another journal has landed anything.

**Tests.** `TestP1AnEarlierEpochThatIsSentAgainLeavesOutWhatARetryHasLanded`, `TestP1ARetryThatCouldNotBeReadIsLeftOutOnceItCanBe`.

**Second fix.** That left a stall. If the journal had been declared lost, its events were owed by an epoch that was enrolled only for that, and this did not hear of the repeats. The leader now gives them to the debts of an epoch as well. `TestP8ADebtForARetryThatCouldNotBeReadEndsOnceItCanBe` showed the stall, and now passes with no declaration.
