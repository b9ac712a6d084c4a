# Bug 5600: each new name of a return asked the archive

**Area.** biller

**Found by** a model-run profile of `fleet-return` at the cutoff, on 64 machines.

**Showed.** The late events in a window fell from 104 to 24 million while the biller's machine was 40% idle. Reading the archive took one core for 23 s of each minute, and no other could help.

**Cause.** A sandbox that memory lacks may have an earlier life in the archive, which a late event could bear on. So each late claim fetched a page of every run, and each save adds a run. Thinner slices did not make that cheaper, so pacing only made it worse.

**Fix.** The biller remembers which names have left memory since its bills were last proven. Any other name needs no archive. The look-ups that remain open their pages on all cores. See [journal 2200](../2200-a-late-event-costs-what-an-awaited-one-does.md).

**Cost.** While a host is away: about five bytes for each sandbox that ends, in at most a sixty-fourth of the Book's memory, and four in each save.

**Tests.** `TestBug5600OnlyALateNameThatHasLatelyLeftAsksTheArchive` and `TestNoNameLeftLaterThanItsDeparturesSay`.
