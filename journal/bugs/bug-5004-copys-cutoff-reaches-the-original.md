# Bug 5004: a copy's trial of the cutoff reaches the original

**Area.** biller

**Found by.** A model-run test of 0.6.0 on real processes.

**Showed.** A copy of a stalled database ran briefly with `--close-at cutoff`. At its next start the original took that change for its own, and charged 28.5 s for 2.1.

**Cause.** A copy was no twin, so nothing kept it from changing the setting. Once stopped, it looked like the original's own past.

**Fix.** The pin has the database's *home*, which is the place in which it first ran. Elsewhere it makes no change until the home's position is removed, as the manual asks after a move. A running copy counts as a twin. The changes that a copy made under 0.6.0 are ignored, as in bug 5124.

**Cost.** A database that is restored in another place needs that `DELETE` before it can change the flag. Its log says so.

**Rejected.** Letting the copy change and the original ignore it. One id would then have two amounts.

**Test.** `TestBug5004ACopyChangesTheSettingOnlyOnceItsOriginalIsRemoved`.
