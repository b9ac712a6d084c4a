# Bug 702: a rerun under another name of the agent saved events again

**Showed.** An append to `127.0.0.1` was killed, and run again to `localhost`. 98,558 events were saved of 60,000.

**Fix.** `localhost`, capital letters and a link to the socket give the same record. Two other DNS names of one agent still do not.

**Test.** `TestAnAppendIsResumedUnderAnotherNameOfItsAgent`.
