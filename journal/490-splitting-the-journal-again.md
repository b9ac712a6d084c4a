# 490: Splitting the journal again

Package `journal` still had 12,300 lines outside tests, and any of them could reach any field of `Journal`. The clocks, the retries, the running sandboxes and the recall were all methods of that type.

## What moved

| Package | Lines | Its job |
| --- | --- | --- |
| `journal` | 5,400 | Orders appends, commits, rewrites and changes of epoch; keeps the floor and the grants |
| `stamp` | 3,000 | Keeps the time, and dates events |
| `recall`, `tails` | 1,600 | Read other journals' landed events |
| `dedupe`, `trackerid` | 1,200 | Recognise retries |
| `inventory` | 850 | Lists the running sandboxes |
| `lineage` | 770 | Holds the state of epochs and runs |
| `placing` | 500 | Keeps a sandbox's events in order |
| `history`, `retime` | 250 | Replay events, and change their times |

Each part first got a type of its own inside the package, with only the things that it needed. Only the names that the rest then used were exported, and a few limits and file names for tests. Callers of `journal` still need only that package, through aliases.

## What is still wide

- `journal` is over the aim of 4,000 lines. What remains rewrites segments or changes the state, and so needs the whole journal. Grants and the carrying of events are the next candidates, at about 500 and 300 lines.
- `stamp.Clocks` has about 50 methods, and `inventory` reads its spells directly. The spells' file also holds data of the list of sandboxes, because that file can be written on a full disk. Separating them would change a stored format.
- Most tests stay on `Journal`, since they test how the parts work together.

## Checks

The simulation counts every rare path that its seeds reach. For 325 seeds of `TestP9`, `TestBoots` and `TestP11`, those counts were identical before and after.

`BenchmarkAppend` was run three times each way, alternately, on four shared cores. Allocations did not change.

| Append of 50,000 events | Before | After |
| --- | --- | --- |
| With no ids | 17.0 to 19.4 ms | 18.5 to 19.8 ms |
| With ids | 36.0 to 45.8 ms | 33.1 to 36.0 ms |
