# Bug 222: a late reading of the cell clock pulled a host's kept time back

**How it showed.** In the first run of the audit's `clocks`, two hosts with wrong wall clocks stamped events 10 ms early. Found by the author of that scenario.

**Cause.** The kept time follows a cell clock that is over a second behind it, to make up for drift. A message that had been held up looks the same, and moved it by a second's worth. Under a wrong wall clock nothing moved it back. That was read from the code and shown by the test, not traced in the run.

**Fix.** It takes two such readings in a row. Held-up messages arrive together, so the later ones move it by next to nothing.

**Test.** `TestP9ALateReadingOfTheCellClockMovesNoKeptTime`.
