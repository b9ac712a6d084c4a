# Bug 6060: a return's own sandboxes pushed out the departures that it needed

**Area.** biller

**Found by** a model that ran returns at the cutoff on real processes, with `--memory 256MiB`.

**Showed.** Once about 250,000 names had left memory in an absence and its return, every late sandbox asked the archive.

**Cause.** A name was stamped with the end of the slice that billed it. So a late one looked as new as a live one, and the oldest live names were dropped for it. Those are the ones that the return has yet to come to.

**Fix.** A name is stamped with the time at which it came to rest. Late names fill tables of their own, and the table with the earliest stamp goes first. A load keeps the tables apart too: at first it joined the late remainder to the live one, and a restart after each window overflowed them again. The departures may take 1/16 of the book's memory, and no longer 1/64.

**Cost.** In a long absence, up to 3% more of `--memory`, and four bytes for each further name in every save. No format changes.

**Test.** `TestBug6060AReturnsOwnSandboxesDoNotCrowdOutItsDepartures`. The seeded comparison with the naive rules catches two planted bugs in it.
