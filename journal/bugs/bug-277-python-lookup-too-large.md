# Bug 277: a Python tracker could not start on a history with long labels that are not ASCII

**Showed.** 200 sandboxes each had a label of 30 KB in Cyrillic, and every start raised `too_large`.

**Found by** a tester.

**Cause.** A lookup had 200 events, on the reckoning that 200 of the largest fit a request. JSON makes such text three times as long.

**Fix.** A lookup that is too large is halved, as an append is.

**Cost.** The refused request is sent in vain.

**Test.** `test_a_history_that_is_too_large_for_one_lookup_is_taken_up`.

**Area.** trackers
