# What delivery and the archive leave open

## A webhook cannot be asked

Bugs 2305 and 2321 have one root. A webhook answers 2xx to a new row and to a repeat alike, so a delivery with a new or old state cannot learn that another row has had its id.

| Option | Why not |
| --- | --- |
| A digest of the amounts in the id | A row that changed would be charged twice, and ids that receivers hold would change. |
| Requiring `--id-prefix`, perhaps empty, with each new state | It breaks every first run that follows the manual of 0.4.0. It does nothing for a restored state, and a prefix that is given after a lost state charges everything again. |
| A record beside the bills, as for Stripe | It goes back with them, and a second database has its own. |
| A reply that names a conflict | Every receiver would have to change. One that compares a repeat with what it has can already answer 422, and the row is then kept and listed. |

## Exported ids after a recovery

An event that lands again under a new epoch gets a second id. Its run and number would be the same, but [a landing does not name its run](301-a-fingerprint-in-the-exported-id.md), and the epoch is part of the `source` that consumers hold. No id can be both unchanged and equal in the two epochs. Nothing was built.

## Parquet files of two releases

Polars refuses a directory whose files differ in their columns, [in either order](360-other-inputs-for-the-commands.md), unless it gets the options in the manual. Only rewriting every old file would end that, which a locked bucket forbids. Nothing was built.

## A real Kafka broker

No test kills a broker that is writing, since the fake loses its state then. Debian and conda-forge were searched for Kafka, and conda-forge for Redpanda. They have only clients.

## Two suspicions, judged by reading alone

- If someone deletes a file of the archive's log, a running archiver notices at its next listing, within ten minutes, and copies it again. `verify` names the gap meanwhile.
- A catalog cannot go stale while a replica runs release 0.3. It is used only for a closed segment with the same id and the same range of committed entries.
