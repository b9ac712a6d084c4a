# A partial export was put in place

**How it showed.** `read --follow --to T -o F` was stopped early, exited 0 and replaced F. Through a link, a failed read emptied the old file.

**Found by.** The review of release 0.2.0.

**Cause.** Any interruption of a follower counted as its end. A link was written through, as a device is.

**Fix and cost.** A follower with `--to` or `--until` that is stopped exits 1. One with no end still keeps what it has read. The file that a link leads to is replaced whole, which needs the right to write in its directory. Devices, pipes and `/dev/stdout` are still written in place, and no longer truncated.

**Tests.** `TestAFollowerThatIsStoppedShortOfItsEndFailsAndKeepsTheOldFile`, `TestAnExportThroughALinkIsAllOrNothing`.
