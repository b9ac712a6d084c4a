# Keeping a silent cell's tail

**Problem.** A checkpoint has only sealed slices, so `--lost-cell` gave up what was read beyond them (bug 2289).

**Options.** Writing every batch to the database would cost the hot path its whole traffic again. Saving open slices needs a second format for steps. Keeping the encoded batches costs one copy, and they already have a format in transcripts.

**Choice.** Each cell's batches are kept from the last sealed slice on: 1/64 of `--memory` in memory, and up to half of it in scratch files. After 4 s of silence the leader stores them and saves its book. A pass that finds the cell lost folds them first. A stored tail is replaced only by one that reaches further, and never once its cell is lost, so all billers bill alike.

A fold with over 1 MiB of decoded batches is a backlog, and begins the tail again, as it does a transcript.

**Cost.** Two billers of each release read one cell at 20,000 events a second for a minute, with `--memory 2GiB`. With windows of 1 s, 0.5.0 took 9.0 s of CPU and 107 MiB, and this release 10.0 s and 114 MiB. With windows of a minute, 6.7 s and 106 MiB became 7.2 s and 163 MiB. That is the whole difference between the releases, of which the copy is a part.

Windows after the loss list it while any sandbox whose last event came from that cell is still charged. That takes one pass over the sandboxes at each such close.
