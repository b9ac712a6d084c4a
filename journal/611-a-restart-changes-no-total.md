# A restart of the agent changes no total

After a restart, a client gave a digest of its past, and the tracker read that by other rules than live changes. Five things now make the two agree.

- A run's events depend only on that run's changes. A start says that it keeps nothing, and a wake or adopt leaves what it omits to the biller. So a digest cannot get an earlier run wrong.
- What outlasts a run is in the journal: [which meters it has](610-which-meters-are-the-same.md), and a stopped sandbox's dimensions.
- A history is admitted in the order given, and whatever was confirmed fits again.
- A client sends each sandbox's changes and answers in the order in which they came.
- After a stall, a client gives only its unconfirmed changes. The tracker also withstands a whole history that is given again.

Posting every unconfirmed change as a live one was rejected. A start that was saved, and whose reply was lost, would be missing from the history, so the new tracker would end its sandbox and then take the start for an old one. Telling those apart needs a number for each change on the disk, and so a new format.
