# Auditing the archive and the fleet

The archive, searches, adding and dropping cells, revocation and commands for many hosts had only tests that were written with their code in view. Their checks in the audit were written from the docs.

## Two choices

- **The archive is a flag.** A scenario of its own would have restored one quiet cell. With `--archive`, the archivers' death takes the place of the survivor's, so all seven recoveries also run with every replica destroyed.
- **Searches run in nearly every scenario.** A comparison after the load never meets a catalog that is being made, or a replica that is copying. Each page is held to its own watermark.

The four new rules each have forgeries in the test. What only a command's result shows was tried with a wrapper round the binary. It skipped a revocation, added `--yes` to a listing, accepted a late cell, logged a drop early, accepted a second `--store`, and left a cell out of `status`. Each made its scenario fail.

## Results

The same 49 runs were made of three commits, eight or nine at once on a busy machine. They are all 29 scenarios at rates of 10 to 400; each recovery with `--archive`, and all but `recover-absent` with and without the bills; `storm`, `daemons`, `fleet` and `upgrade` also on PostgreSQL with two cells; and `storm`, `forks` and `fleet` with grants.

| Commit | Seeds | Passed | Saved events | Sandboxes held to the truth |
| --- | --- | --- | --- | --- |
| `5632bd3` | 740 to 744 | 49 | 571,678 | 6,138 of 8,465 |
| `ed5f411` | 860 to 864 | 49 | 597,887 | 5,859 of 8,223 |
| `8b7785e` | 980 to 984 | 48 | 677,519 | 5,934 of 8,064 |

## Faults of the product

- **Mended later, as [bug 54](bugs/bug-054-across-the-upgrade-from-0.1.md): a lease outlives its life across the upgrade** (`upgrade --seed 980 --rate 30`). A name was claimed with a lease of 30 s, reaped, claimed with none, and adopted. It was then silent across the upgrade. Billing stopped 30 s after its last event, where the rules give an hour, and nothing was unresolved. The likely cause is that format 2 has the lease that the release carried over.
- **Two billers put off each other's checkpoints**, so `bills --explain` was refused or stale. A first mend (`c2b9090`) left 6 of 17 runs failing. None failed after `65e7358`.
- **One late renew listed a reaped sandbox as running**, though the biller ignores it. Mended in `4fdda1b`.

## Faults of the audit

A resealed manifest was counted against events that the recovery had lost. A window that the earlier life had closed was held to a loss that was declared again from a lower bound. A `status` that timed out was taken for an empty list. And `guards` still expected `status` to refuse two cells.
