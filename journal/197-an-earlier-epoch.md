# An earlier epoch that cannot be sent again

**The problem.** A recovered cell may lack events of an epoch that the journal has since left. They are sent again under that epoch's number, so that the windows come
out with the same digests. That fails if the epoch has been declared lost, if its number has gone to another journal, or at the first event that is damaged or must be moved. All
the rest were then given up, with a declared loss, though they were readable and perhaps on no bill. The first release stalled on most of these too.

| Option | Against it |
| --- | --- |
| Always carry such events to a new epoch, and delete the sending under an old number | It would remove about 60 lines. But every rejoined host would change the digests of the resealed windows, and the biller would dispute them. |
| A new epoch for each earlier one, beside the present | A journal would have two epochs that ship, and each would need a bound. |
| **Send under the old number as far as that goes, and carry the rest in front of the present epoch's events** | The present epoch forks too, though nothing was wrong with it. |

A plan was already a list of ranges to copy, so it only gained their sources. The same table judges them, with the earlier epoch in the place of the present one. Only the last option was built.

We first put all the earlier epochs in front, and thought that this kept the journal's order. One seed in 3,000 with a recovery showed otherwise: a copy that has filled its twin's gap
holds *older* events in its later epoch. So what an epoch began with lands first, and a plan takes one earlier epoch at a time.

## The shipper's size

The goal was 900 lines, and it is about 1,800, with 470 more in `compare`. Names removed 1,100 lines of search and replay, and the goal was set from that. Since then it has gained
other jobs, none of which has to do with forks:

| Job | Lines |
| --- | --- |
| Choosing a replica, spares and patience | 350 |
| Clocks, grants, the closing bound, troubles and the census | 255 |
| Batches, acknowledgements and the states | 475 |
| The handshake, forks and recovery | 715 |

The first would stand as a package of its own, which would change the count and nothing else. We found no mechanism to delete that does not cost a promise.
