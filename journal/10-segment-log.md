# Damage must not shorten the log

## The problem

After a crash, a bad record at the end of a log is either a write that never finished or a saved
entry that has rotted. Cutting the first is right. Cutting the second makes a replica forget an
acknowledgement, and Raft assumes that none does. The usual recovery, to cut at the first bad
checksum, cannot tell them apart, and cannot notice a missing last file at all.

## What we do

| Evidence that an entry was durable | What it covers | Cost |
| --- | --- | --- |
| Each record names the last index synced before it | All but the last sync | 8 bytes an entry |
| A `mark` file, written after each sync and never synced | The last sync too, unless the power was cut | One small write |
| A manifest, in two copies, of segments and term changes | Missing files, and the term of an unreadable entry | Four syncs for each new segment or term |

Syncing the mark would close the last gap, at two syncs in a row on every commit. We left it: the
gap needs a power cut, and after one the restart gate does not trust the disk anyway.

A replaced suffix is not overwritten. The segment is closed short and the next manifest switches to
a new one, so a crash leaves the old log or the new and never a mixture. The crash test checks that
against a model, killing the process after a random number of disk operations.

## Repair in place was the wrong guess

The first version wrote a peer's copy over the damaged bytes, since a record's length depends only on
its entry. It passed its tests, and was dropped when packing came. A packed file has no place for one
entry. And a peer rebuilds a packed entry with its own release's encoder: if that ever gave a byte
more, the repair would overwrite the next record. A repair is now a patch file, named in the manifest
and read in place of the damage. That also keeps it off the bad sector.

## Figures

`go test ./internal/store/seglog -run '^$' -bench .`, on a shared 32-core EPYC, with 64 MiB segments:
a 4 KiB entry and its sync take 0.32 ms; 1 MiB entries, each synced, go at 363 MB/s; cached reads at
2.1 GB/s. Opening scans only the last segment, 17 ms when it is full.

The manifest at first grew with retention; [shelves](22-shelves.md) ended that.
