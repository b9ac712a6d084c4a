# Bug 2360: a rewrite gives up events that were unreadable for a minute

**Open.** `TestACorrectionGivesUpEventsThatWereUnreadableForAMinute` shows it.

**Found by** a model that read the limits of release 0.4.0.

**Showed.** A disk refuses a page for a minute, while the journal corrects a wrong clock. That page's events are gone when the disk recovers, and their epoch stalls as `damaged`.

**Cause.** The corrected segment replaces the old file.

**Why it is open.** No fix has been tried. Waiting without limit would keep every readable event of the host from landing. The old file would have to be kept, and its events corrected when they can be read.
