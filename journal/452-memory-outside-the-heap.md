# Memory outside the heap

A million lines of one tenant peaked at 252 MiB under `--memory 256MiB`, and once at 279. Go kept to its limit of 208 MiB, with at most 147 MiB live. The program's code took 19 MiB, and SQLite at least 26. Neither counts against Go's limit, and neither shrinks with `--memory`.

SQLite's cache is now 2 MiB for each connection, and not 16. The heap limit also leaves up to 32 MiB aside. With both changes the peak was 221 and 220 MiB in two runs on a loaded machine. They were not measured apart, and commits to a large SQLite file were not timed again.

That does not explain the 2,320 MiB of [an hour with dimensions](381-summing-and-storing-lines.md). Three runs with the same million sandboxes and up to a third of the events peaked at 1,719 to 1,745 MiB, with up to 1,339 MiB live under a limit of about 1,650. The tables of lines took up to 210 MiB, and come on top of the share of the sandboxes and slices. So a longer run, or a collector that gets little CPU, may still overshoot.
