# Bug 5210: a host that enrols after a cut is named in no window

**Area.** store

**Found by.** A model that read the manual and the journal of 0.6.0.

**Showed.** At the cutoff, a new host that saved events before it first reached the cell lands them in windows that have closed. They are billed late, and `complete_through` allows for them. But if it catches up before the next cut, no `passed` names it.

**Cause.** A cut cannot name an epoch that the cell does not know.

**Open.** No fix was built. Naming it in the next cut would list a passed host in a window that may be complete, and that readers take to pass nobody. Enrolling it at the cutoff would move its events. So a fix needs a new field of a window, for the hosts whose late events it bills and that the window before did not pass. The biller can work that out with no change to a cell. But its checkpoints would need those hosts and the last cut's list, and every form of a window the new field. It would name only hosts that no longer hold up a proof, so it was again not built.

**Test.** `TestBug5210ACutNamesAHostThatEnrolsLateWithEarlierEvents` is expected to fail.
