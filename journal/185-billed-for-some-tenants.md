# A recovery while some tenants are billed

**The problem.** The biller's record is refused while a window is closed for only some tenants, so such a recovery goes by
[the rules without it](151-what-was-billed.md). We had reasoned that those could bill twice. Three scripted cases failed:

| Case | What happened |
| --- | --- |
| An event is saved with no grant. A clone that nobody knows of lands it, and it is billed. | The original moved it up to its new grant, and it was billed twice. |
| The same, with an unchecked stamp that the clone shifted into a sealed window | The original shifted it to a later one, and it was billed twice. |
| An event is seen to land in a sealed window while its tenant is held. Its host returns after the new watermark has passed it. | It counted as billed and was left out, with a declared loss, though it was on no bill. |

The first two broke an assumption: that a host with no known fork lands its events in doubt *in their sealed windows*, where a second landing costs nothing.
The simulation had not found them. Its biller closed only whole windows, so an event billed early for its tenant did not count as billed. It now does, in the runs with no record.

| Option | Against it |
| --- | --- |
| Land an event with no grant in place | If no clone landed it, it is in a closed window and is never billed. |
| Every event in doubt waits for a word | Nearly every host has some, from its last second. |
| Put the early rows' events in the record | The full answer, and not built: tenants interleave, so it takes a range for nearly every event, or a time for each tenant in the welcome. |
| **Ask only where an event would land after the sealed windows, or be left out** | A host that was away and saved with no grant now needs a word, which is 0 unless it was cloned. |

That question has its own ticket. With one ticket for both, a 0 that meant "no clone" would have stood, after a later fork, for "nothing was billed".

A word is one `seq`, so none was exact where a held tenant's events lay between billed ones. [The record now covers such windows](194-a-record-for-partly-closed-windows.md).

## A second reading of the checks

| Check | Finding |
| --- | --- |
| The simulation's excuse for an event with no grant | It allowed any time, even an earlier one. It now allows only a move up to the frontier. The journal's own table said who was excused, so a claim that is saved with no grant now fails. |
| Events known by a label | Nothing checked a landed id any more. Each must now be the caller's, or absent because it was local. |
| A host with no descriptors | Its test had been loosened to pass if the cause was ever named. The cause was real: the stall ended its connection after 2 s, and it could not dial. It now keeps the connection until a file can be opened. |
