# Bug 919: readers of three volumes closed each other's after every read

A replica keeps two volumes open, and the busier keeps its place. All other readers, such as an archiver that is behind, shared the second place and opened their table again for each chunk. With 2.7 million sandboxes a table has 121 MiB. It took 0.6 s to open, against 10 ms to read a chunk.

A volume that is still being read now keeps its place for four times as long as it took to open. More places would have cost memory, and only moved the cliff.

Four readers of four such volumes ran for 20 s, directly on the log, once each on four cores of a saturated machine:

| | Reads of the busiest | Reads of the other three | Longest wait |
| --- | --- | --- | --- |
| Before | 2,181 | 47 | 3.1 s |
| After | 2,131 | 1,706 | 8.1 s |

A biller has no priority in this wait. `TestBug919ReadersOfManyVolumesDoNotOpenATableForEachRead` opens 6 tables, and 143 without the fix.
