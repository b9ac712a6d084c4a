# Bug 643: with no history, sandboxes that the list had dropped went unrenewed in silence

**Showed.** Of 20,000 sandboxes, a tracker with no history took over 10,783. The others were billed only once their ends were recorded.

**First fix.** The list has no room for their names or sizes, so the tracker only logged an error with the remedy.

**Second fix.** The journal keeps their names and terms on the disk, and a tracker takes them over too; see [the decision](../363-taking-over-a-crowded-host.md).

**Test.** `TestBug643ATrackerWithNoHistoryTakesOverTheSandboxesThatTheListDropped`, and `TestBug643APutTakesOverOrEndsTheSandboxesThatTheListDropped` for the agent.

**Area.** trackers
