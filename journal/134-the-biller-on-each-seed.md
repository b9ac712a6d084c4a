# The biller on each seed's log

## The problem

The deterministic simulation checked the store's half of P7. What a biller makes of a recovered cell, of epochs that overlap and of moved events was tested only on histories written for the purpose.

## What was chosen

The biller's recovery is in its driver, among goroutines and SQL. A core stepped by the simulation would have needed a second driver, and the test would then have been of that copy.

So a seed runs first, with daemons that act out stories, and records how far its reader had got at each moment. The shipped `biller.Run` then reads those entries at that pace, through the shipped feed and reader, on SQLite and a fake clock. It is stopped and restarted at random. A recovery respects only what the reader had seen, so the biller is shown just that: first the entries that will be lost, then the new life.

The log and the restarts follow from the seed. The order of the biller's goroutines does not, and no bill may depend on it.

The released biller failed 39 of the first 40 seeds.

## What it leaves out

The biller has no effect on the cell, so retention never waits for it or passes it. A restart cancels its context, so it never dies inside a commit; the biller's own tests and `store-faults` do that. There is one cell.
