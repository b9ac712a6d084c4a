# Bug 4042: a restart during the reading of ids holds the watermark

**Area.** agent

**Found by** a model that killed agents while their hosts were being reimaged.

**Showed.** A new journal takes no events while it reads its host's ids, so it can send bounds (bug 3020). An agent that restarted meanwhile could take an append before its first welcome told it of the reading. That event could not ship until the reading ended, so it held the watermark. Nothing was lost or doubled.

**Fix.** If such a journal has neither saved an event nor read its ids when it is opened, appends and `WaitEnrolled` wait for its first welcome. After 5 s it counts as cut off, and takes events, as it does when a reading is cut off for that long.

**Tests.** `TestBug4042ANewJournalThatRestartsInItsReadingTakesNoEventBeforeItsWelcome`, `TestANewJournalThatRestartsCutOffTakesEvents`
