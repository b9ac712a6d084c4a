# 2110: The order and evidence of a tracker's changes

Tests of 0.6.0 on real processes found three kinds of wrong bill: the biller ordered changes otherwise than the tracker (bugs 5020 to 5022), something other than the journal's ids decided whether a change was new (5024 to 5028, 5130), and a tracker saved evidence that its daemon had not given (5030 to 5032).

## Order

| Option | Result |
| --- | --- |
| Always obey the order given | A trial misbilled 49 of 600 seeded histories, since daemons do hear of changes out of order. |
| The tracker changes the time | Not built. A retry at another tracker would then conflict with its own id, and the tracker lacks a saved change's exact time. |
| **The journal moves a change by up to a second, if the tracker says that it follows** | Chosen. The id keeps the time that was given. The seeded fleet still bills every microsecond exactly. |
| Move a late stop to the resize that overtook it | It bills 3 s for 2. It is kept only below level 4. |
| **Only a take ends a stop** | Chosen, as a rule of level 4. |

The journal's last change of a sandbox may be a later one, which a history is about to give again. So the placer ignores the list for a sandbox that has a duplicate further on in the append.

## Identity and evidence

No request and no stored format changed. Two designs were dropped for that reason: a position that a resuming client returns (see bug 5024), and a second stored id for the time of a moved change.

A renew now says only what the tracker knows. It leaves out a size that the list lacks, and none is saved for a sandbox that the daemon has not named.
