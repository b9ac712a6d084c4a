# Bug 583: each late event searched all of its host's recent events

**Showed.** One host with 100,000 sandboxes stopped them all some renews late. With windows of a second, the bills then stood for 15 s, with one core busy. No bill was wrong.

**Cause.** To find the renews that a late event had overtaken, the biller went back through the host's trail, past the events of every other sandbox. That is quadratic in the host's sandboxes. Release 0.3 has the same search.

**Fix.** Each event in the trail links to its sandbox's event before, in the four bytes that named its track. The same run closes 1.1 s after the last stop.

**Test.** `TestALateStopCostsTheSameHoweverManySandboxesItsHostHas`.
