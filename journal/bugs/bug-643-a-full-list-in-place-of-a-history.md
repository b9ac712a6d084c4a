# Bug 643: with no history, sandboxes that the list had dropped went unrenewed in silence

**Showed.** Of 20,000 sandboxes, a tracker with no history took over 10,783. The others were billed only once their ends were recorded.

**Fix.** The list has no room for their names or sizes, so this is narrowed and not fixed. The tracker logs an error with the remedy, and the manual gives the limit.

**Test.** `TestBug643ATrackerSaysThatTheListCannotStandInForAllOfAHistory`.
