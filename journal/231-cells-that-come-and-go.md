# Cells that come and go

A database's cells were fixed by its first biller. A thirteenth cell needed a second database, in which a sandbox that moved there was another sandbox.

A bill is a function of the events. So a cell can join or leave without changing any bill at a time when it has none, and both changes come down to proving that. Neither has a state between: each is one transaction on the pin, so a kill needs no handling.

## Adding

| Option | Verdict |
| --- | --- |
| Bill the cell from the next open window on | Its earlier events would go unbilled, and its running sandboxes would have no size. |
| Put its earlier events into adjustments | It needs events whose window differs from their manifest's, which the count and digest of every close would then have to allow for. Not built. |
| Read its log from the start, and refuse it unless its watermark has passed all that is closed with no event | Chosen. The price is an order of steps: the biller first, and then the hosts. |

"Closed" includes the windows that only some tenants have. Checkpoints get one more cursor. One that has passed the cell's first event is deleted, and billing resumes from the base, as after a recovery. The biller waits for an empty cell's watermark to reach the last checkpoint, which takes a second and saves reading an hour of every cell again.

The transaction locks the head row and looks at what is closed then. It does not swap a head that it read before, as other commits do: a running biller commits many times a second, and could win that race for ever.

## Dropping

"All of it is billed" is not enough. A restart bills again from the base checkpoint, so that must be past the cell's last event too, or the restart would need a cell that is gone. With hours for windows that is a wait of up to two, so the drop runs beside the billing. Refusing and exiting would have stopped the very billing that it waits for.

The cell keeps its slot. We first thought to give it a made-up stream with a watermark at the end of time, and leave the core alone. But the core takes the highest watermark for the present, and takes a stream that seals closed windows with no events for a recovery. So the core knows an ended feed.

A standby that waits for the dropped cell makes no commit, and so would never learn that it has been overtaken. Every biller now reads the pin each second. For the same reason a start no longer waits for every `--store`: after 5 s it goes on, if the silent ones can all be dropped cells, and checks any that answers later.

Nothing closes a cell to new hosts, since a biller is only a reader. A host that enrols in a dropped cell is reported, and not billed.
