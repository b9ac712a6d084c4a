# Bug 101: events were given up for reads that failed once

**Showed.** Reads failed during one start or adoption. On the sound disk none of 1,000 events landed, and their segment was later deleted.

**Found by** the review of release 0.2.0.

**Cause.** A refused read was taken for damage, for good. The journal left the events behind in an earlier epoch, whose segments all counted as landed.

**Fix.** A start fails and changes nothing while the device refuses the whole last segment, for up to a minute. A rewrite waits as long for refused pages.

A segment with events that were left behind is kept while the store waits for them, whatever `--keep` or a full disk asks. The journal reads them again at each welcome, and while connected at gaps that grow from 1 s to 5 min. Those that can be read land under a new epoch, which retires the old one.

The simulation's retries then showed that a start cut an earlier epoch's unreadable tail as torn, so that its segment was not kept. Such an epoch now ends where the state says.

**Cost.** An owed segment holds its room until its loss is declared. The findings on earlier epochs now come with any welcome, which needs the new replicas.

**What remains.** A segment that must be shifted or moved loses the records that have stayed unreadable for a minute.

**Tests.** `TestP1EventsThatCouldNotBeReadAreKeptAndLandOnceTheyCan`. [Bug 140](bug-140-a-copy-keeps-failed-reads.md) is of the same kind.
