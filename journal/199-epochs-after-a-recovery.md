# Epochs after a recovery

## The problem

`host`, `epoch` and `seq` name an event, and an export makes its CloudEvents id of them. A survivor
that had never heard of a host gave it epoch 1 again, once the recovery was confirmed. On real
processes `/plimsoll/test/h/1` and id 1 then named two events, and a consumer that drops repeats lost
the second.

## Options

Only the last was built. The others fail on paper.

| Option | Why not |
| --- | --- |
| Skip 100 until the confirmation, as the release did | A host can enrol at any time. |
| Always skip, by 100 for each earlier life | A backup that is recovered twice counts the same lives, and gives the same numbers. A host with `--retire-on-exit` can use up any fixed skip. |
| Put the life in the exported id | An event that is sent again would get a second id, and `host`, `epoch` and `seq` would stay wrong. |
| A random skip | Epochs break ties in the order of events, so a later journal should have a higher one. |
| Number by the clock | It stands. It stores nothing, and needs nothing from the lost disks. |

A recovered cell gives an epoch above its clock's seconds since 2020. The price is a number of nine
digits. A cell that was never recovered still counts from 1.

It can fail only if a forgotten life had itself been recovered, and either its clock was ahead of the
present one, or a host had enrolled there more than once a second until just before the loss.

## What no number can mend

Two copies of one journal share an epoch's number. If the survivor has forgotten what one of them
landed, the other can land different events under those seqs. Their [names](150-one-name-for-each-event.md)
differ, but readers do not see names, and exporting them would change every id that has been given out.
