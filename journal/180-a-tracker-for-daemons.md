# A tracker for daemons

A daemon had to renew, retry with true times, give ids, and follow a table of four cases after a crash.
Each slip bills wrongly, and nothing reports it. `host.Tracker` and the Python `Tracker` now do all that.

## What a daemon hands over after a crash

A change happens and is then saved, so a crash can always fall between the two. Only the daemon or its
runtime knows what happened. These were weighed on paper, and only the last was built.

| Option | Verdict |
| --- | --- |
| `Start`, `Resize` and `End` that read the clock, and a list of live sandboxes | The list cannot say when a sandbox died or was resized, or that one came and went unrecorded. |
| A file of intents, kept by the tracker | A second journal and a second sync, and an intent does not say whether the act followed. |
| Ask the journal what it has, sandbox by sandbox | A sandbox that is not listed was either saved whole or not at all. Telling which takes a probe and a sync for each. |
| One `Change` with its own time, and the same changes again at a start | Chosen. |

An id is a hash of the sandbox, the step and the time, and renews fall at fixed steps after the last
change. So events are a function of the history, and recovery is the ordinary path run again: the
journal's ids drop what it has. Its list only says where to take up the renews, and what has vanished.
The lease is not in the id, or a daemon that changed its lease would count its meters twice; a conflict means "saved".

The same property bounds the queue. No renew is made while the journal fails, and they follow later.

## Renews that overtake a change

Every renew gives the size, so that a biller that starts after retention has dropped the claim knows it.
The price is that a renew which overtakes a resize undoes it. The tracker then repeats that renew with
the new size. Leaving sizes out of renews would need no repair, and would leave such sandboxes unsized.

The first draft made that repair whenever the sizes differed, also halfway through a replay whose last
resize was then dropped as a duplicate. The kill test found it at once: running time was exact, and
for two of three tenants in each language the sizes were off by whole renew intervals. The repair now waits until time moves on.

Renews that overtake a death cannot be taken back, since time between two renews is proven. Hence `Alive`, which is asked after the clock is read.

## Twice, in two languages

The Python client repeats about 150 lines of this logic. The agent could track for every language, but it
cannot tell a dead daemon from a quiet one without a lease of its own, which is the renew again. The two share a kill test and a fixed id.

## What was measured

The kill test passed on 12 further seeds in each language, and fails in both if missed renews are left out.
These are single runs on an overloaded machine, with sandboxes that began a minute before and were never saved.

| Tracker | Sandboxes | Recovery | One change | Between renews |
| --- | --- | --- | --- | --- |
| Go | 10,000 | 0.16 s | 0.7 ms | Not measured |
| Python, on the socket | 1,000 | 0.5 s | 2.7 ms | 1% of a core |
| Python, on a port with TLS | 10,000 | 1.3 s | 18 ms | 30% of a core |

Both look at every sandbox 20 times a second. A heap would be the next step, if a Python host runs many thousands.
