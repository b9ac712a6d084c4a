# What was billed

**The problem.** A recovered cell lacks events that its earlier life had billed, and a journal cannot know which of its last ones those are.
[An earlier entry](48-billed-in-an-earlier-life.md) noted that only the biller knows, and then asked an operator to copy a number from it.

| What the biller keeps | Against it |
| --- | --- |
| The ledger as it was at the close | That says what had *landed*. Whether it was billed depends on the time that it landed with, which a copy may have moved or shifted. Each such case needs a rule. |
| The same, with each producer's changes of window logged by the leader | Callers' own times interleave, so with short windows it is a record for each event. |
| Its seqs, and a copy of the tables that it polls | A restart between the last poll and the close gives events the wrong names. |
| **The names of exactly the events in the window** | The close asks the cell to name them. |

With the last, the host's rule is a table of four cells, and needs no times but its own. The biller notes seqs as it reads, and they travel with the window's tallies, so
checkpoints and rewinds treat them alike. Any replica names them, in requests of 48 KiB made eight at a time. A cell that does not answer [does not hold up the bill](146-asking-for-names.md): the record has a gap, and a recovery that needs that window refuses it.

**Without the record**, the first version left events in doubt out, with a declared loss. That dropped unbilled events from an intact disk, which 0.1 had not. So they wait, and one
question is left of the three, answered at the cell with no restart. An answer was at first for an epoch, and two seeds in 5,000 billed an event twice, as one copy took another's
answer. So a question has a ticket, made from the name of its last event. The simulation runs one recovery in five that way, and only there keeps its excuse for an image that the
survivor never heard of landing in a closed window.

**Two faults that the audit found and the simulation had not.** With the bills of a biller that was behind, unbilled events were moved only up to its last window, below a
watermark that readers had seen. I had restated the simulation's check in terms of the biller, and so lost the half about readers; it has both again. And without the bills, an event
saved after its journal had met the recovered cell was doubted like the older ones. The journal now records that meeting.

**Open.** [Windows that are closed for only some tenants](194-a-record-for-partly-closed-windows.md) came into the record later.
The cost of naming at the close has not been measured with thousands of hosts.
