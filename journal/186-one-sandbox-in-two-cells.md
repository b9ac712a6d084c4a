# One sandbox in two cells

## The problem

Cells were billed apart, and a take that *crossed* cut the other cells' guessed time. That left proven time: a migration between cells was charged in both until the old host reaped, and for ever if it went on renewing. Both checkers of true time allowed for the overlap, so neither could fail.

The same rule was too eager the other way. Every adopt crossed, also one within its own cell. So a migration of one sandbox cut its namesake in another cell, and could take its size.

## Options

| Option | Result |
| --- | --- |
| Charge a name once in the whole fleet | Not built. Two sandboxes of one name would be billed as one, which release 0.1 got right. |
| Charge once after any take that crosses | Not built. Every migration within a cell would then merge its namesakes. |
| Give each stay an *instance*, and let events bear on their own cell or instance | Kept |

A sandbox that moves is now billed just as if its hosts were in one cell, so both checkers lost their allowance. The hard part is where an adopt came from, which no event says. It prefers its own cell's sandbox, unless that has stopped, or fell silent before the name was claimed elsewhere.

Our first version gave that silence a second of slack, and so took a sandbox for dead whose old host reaped just after the adopt. Of 3,000 pairs of namesakes, 46 were billed too little. A word that is placed after the take now proves that the sandbox was there. In 60,000 pairs none was then wrong, leaving out those with a crash or a failover; nor were any of 60,000 stories in each of four fleets of one to three cells. A namesake that fails over after a silence has the same events as a name that was used again and then moved, and we charge less.

An instance depends on the whole history, so a name whose recent steps are in two cells, with an adopt or wake among them, reads the archive. Nearly every migration between cells already did.

## The upgrade

Format 2 has a summary for each host, under a hash of cell and name, and not the kind of its take. A sandbox that had failed over was billed in both cells until the old lease ended: 280 vCPU-s for 120. Its rows also differed from its stays, since an explanation joined what the biller had not.

No guess from summaries can work: two namesakes and one failover leave the same ones, and if the new host has reaped, nothing even gives the name. The cells have both. The biller reads their takes and stops again before its first slice. All 35 days of retention could take hours, so it starts a day before the oldest lease that still runs. What that leaves in doubt is listed as unresolved. The wait has not been measured at the size of a fleet.
