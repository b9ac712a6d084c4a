# Bug 642: the sandboxes of a real tracker of release 0.3 were not recognized

**Showed.** The journal knew such a sandbox by the id of its last renew. Release 0.3 adds to that id how many microseconds its two clocks are apart, and the tests' imitation of it did not. So a new tracker with no history ignored the yes of `Alive`, and 13.4 s was billed as 7.0 s.

**Fix.** The journal also tries the id of the run's take. That fails once the id has expired, so the manual asks for a history at the first start.

**Test.** `TestBug642TheListKnowsAnEarlierTrackersSandboxByItsTake`.

**Area.** agent
