# A replaced disk leaves at once

## The problem

Of three replicas, X is replaced by an empty disk, which copies the log for hours. B reboots. Its gate
needs reports from A and X, and X is destroyed, so a cell with all three machines up waited for
`cell vouch`. X stayed a voter until the copy ended, so that the swap could be one joint change.

## What we nearly built

The gate could excuse a voter that has a learner at its address, since a destroyed disk acknowledges
nothing. But the cell knows only that an empty directory answered there. If the volume was merely not
mounted, X comes back, still a voter. It can then commit with B while A is cut off, and A's roster
still shows the learner. If B is rolled back and X is down, B passes on A's report, and landed events
are lost. Making that safe means refusing X's votes and acknowledgements, which is a change of members
in all but name. We rejected it on paper.

## What we built

The leader removes X by an ordinary change, and only then adds the learner. The voters are A and B.

The gate's rule is unchanged, so its argument is too: a replica passes once every majority that it was
part of includes a reporter. The only majority of A and B is both, so A's report is enough. What remains
is whether the *earlier* majority of B and X can hold something that A lacks.

1. X was empty before its removal was proposed, so A and B both synced the removal.
2. A's log therefore matches the leader's up to the removal, which covers all that was committed before.
3. A vote that B gave with X's was in a term no later than the removal's, or B would have refused that
   entry. A has saved that term, and B's fence is at least A's term.
4. After the removal X is no member. If its disk returns, it is erased and joins as an empty replica.

B acts on the new roster only if some replica has applied it, so it is committed. A power cut cannot
undo that for long: the learner's admission is in the log behind it, and a change in the log proves the
one before it. If X's disk returns in time to acknowledge its own removal, step 1 fails. Losing events
then takes a rollback of the other disk that acknowledged it as well, and the gate covers one at a time.

With five replicas the voters are four and a majority is three, as it was with X dead. With two being
replaced at once the voters are three, so for that time an entry lands on two disks.

## What it costs

- An empty directory that was a mistake costs a whole copy. Before, the old disk could resume until the copy ended.
- Between the loss and the admission, a reboot still needs `cell vouch`. Nothing can be proved then: B and X
  may have committed what A lacks. The status now says that X answers with an empty disk.

## The rule as a function

`decide` in `consensus/verdict.go` takes the roster, the reports and the time waited, and returns wait,
ask for a term, or pass with a fence. Its table has 21 rows. The seeded cluster used to vouch whenever a
disk had been emptied. It now may only while every other replica still has a voter at that address.

At 254a02c, 6,000 seeds of that cluster passed. So did all but two of 30,000 seeds of the whole simulation
(`-first 200000`). Those two, 210537 and 221665, failed on hosts' journals: an event with no loss, and damaged ids.
