# Suspicions at the limits

Models that tested real processes left these. Each was seen once or twice, or only read in the code, and none has a test.

## The biller

- With 20,000 tenants and a database disk of 100 MiB, bills often stayed stopped, with 75 MiB in `passing_pages`. Transcripts seem to take the room that the commit needs.
- After a takeover on a full disk, the new leader once opened no session for 70 s. `copySheets` closes its connection at each failure.
- On SQLite, a long reader that lets the log fill the disk stops the bills until there is more room.
- Two million meters' names in one row took 1.3 GB under `--memory 256MiB`.
- An adjustment takes about 100 bytes of scratch. A thousand late events needed 1.1 GB, and held all bills for 30 s.
- A return by waiting takes 1.6 to 1.7 GB, where 0.6.0 took 1.1 to 1.2. A small profile points to abridging the backlog for the transcript.
- With `--retain 20s`, a new database once refused the `--from` that its own error had suggested.
- Read only: `transaction.commit` takes its `lock_timeout` from a deadline that the biller's requests no longer have. `witness.LacksBilled` knows only the last recovery's bills, which is the kind of bug 5942.

## Hosts and trackers

- With stepped clocks and no uptimes, some random histories were billed rightly by 0.6.0 and not since. They were not traced.
- Seven overcharges, each under a lease, in a run with wiped journals and deaths that the daemon did not see.
- In one loaded run with two suspensions, two hosts were billed 6 s wrongly, also by 0.6.0.
- A forward step of the clock lists exact tracked bills as `unwatched`. It or a suspension may also revive a dead sandbox, as a reboot did in bug 5927.
- On a full table, each refused take in a client's queue replays the whole history, for about 2 s. A sandbox with 20,000 resizes held its tracker for 19 s after a restart.
- Read only: a first history's meters may be dropped in silence if they age while the agent is away. `Plimsoll-Unnamed` passes the agent's limit on headers at about 1,800 stops.

## The store

- An agent once stayed `absent` for over 12 s after a freeze. It did not repeat in 17 runs.
- Damage on every replica, behind every reader, seems to expire intact later entries too, as far as their lookback reaches. The bills were right.
- Read only: the cutoff rests by the cell clock, so after an outage longer than `--retain` with a dead host, bills may stop at once. An abandoned database at the cutoff keeps room set aside for good.
