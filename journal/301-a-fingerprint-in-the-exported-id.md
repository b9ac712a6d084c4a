# A fingerprint in the exported id

## The problem

After a recovery, two copies of a journal can each land an event under one epoch and seq ([bug 23](bugs/bug-023-copies-reuse-a-seq.md)). The CloudEvents id was the seq, so a consumer that drops repeats lost the second event. That entry shows that no choice of epochs can prevent this in every case.

## Options

| Option | For | Against |
| --- | --- | --- |
| The event's run and number | It would also give one id to an event that lands again under a new epoch, if the `source` lost its epoch | A landing does not name its run. The run comes in an earlier entry, which retention may have deleted. Each landing, the packer and the joined reads would have to carry it, or each export would have to ask a replica. Not built. |
| The event's fingerprint, after the seq | A reader computes it from the block. Nothing more is stored or sent. It is frozen already, and a move or a corrected boot does not change it. | Two events with the same seq, content, id and first time to the microsecond share an id. No consumer could tell those apart either. |
| The fingerprint only for events that need level 2 | The id would depend on the event alone | It leaves the bug for every plain renew. |

The second was chosen, for every event that lands at level 2. Events that landed at level 1 keep their ids, since consumers hold them.

## What it costs

17 bytes for each exported CloudEvent. An event that landed at level 1, was forgotten by a recovery and lands again at level 2 gets a second id, as an event that lands again under a new epoch always has. Both are in `resealed` windows, which consumers are told to take whole.

The other formats have no id of this kind. There `host`, `epoch` and `seq` can still repeat after such a recovery, with different content.
