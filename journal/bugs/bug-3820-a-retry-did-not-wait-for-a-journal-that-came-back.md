# Bug 3820: a retry did not wait for a forgotten journal that came back later

**Area.** store

**Showed.** Seed 18 of the simulation's `TestCutoff`, once numbered blocks had shifted its schedule. After a recovery, a billed event landed again, from another journal of its host.

**Cause.** A journal's events with ids wait while another epoch of the host may have billed events to land again. The leader decided that only when it admitted the journal. The survivor had never heard of the other epoch, which enrolled a moment later.

**Fix.** The leader refuses a batch if such an epoch has enrolled since the session was admitted. The next welcome tells the journal to wait.

**What was left.** A retry could land before the forgotten journal or the bills had reached the cell. [Bug 4061](bug-4061-a-retry-landed-before-the-bills.md) ends that.

**Tests.** `TestBug3820ARetryWaitsForAJournalThatIsBackSinceItsWelcome`.
