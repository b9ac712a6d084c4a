# One reading of the log for every audit

## The problem

A host that may die has its receipts matched, one by one, with what landed. Each such host read the whole log for that, filtered by its name. With 2,000 of them on 127 machines the check had not ended after six minutes. Each also registered as a reader, so past 1,024 in a cell the run could not start.

## Options

| Option | Why it lost or won |
| --- | --- |
| One reading for each machine, with a filter of several hosts | Hosts are dealt round the machines, so at 1,000 machines that is about as many readings as before. |
| Sums only, compared when the records merge | An append that never returned may or may not have landed, at a time that its caller never learned. A sum cannot allow for that without proving less. |
| Both lists in the records | 32 bytes for each of some 200 million events. |
| The cell's checker, which reads everything anyway, writes those hosts' events to files, and each host's machine fetches its own | The same match on the same data, and no further reading. Chosen, and the only one built. |

The price is one port for each checker, and that machines now talk to something other than the cells, though only at the end. The old way also tested the filter by host, so one host in each cell is still read that way.

With 5,000 hosts killed, on one busy machine, the run ended 14 s after its load, and up to 10 s of that was the wait for the last window.
