# 395: dropping a silent host that confirms only landed events

**Problem.** A spot machine's disk dies with it. That lost the unshipped events, and held the bills until the rescuer or a person declared the loss, which takes two minutes at best.

**Decision.** With `--ack landed`, an append returns only once it has landed. Removing such a host then loses nothing that was confirmed, so the leader may do it on a timeout. Safety rests on the ledger alone, and no timing bears on it. [396](396-telling-silence-from-deafness.md) has the timing.

## Who may be dropped

| Option | Outcome |
| --- | --- |
| The flag, stated in each hello | A cut-off host that restarts without the flag confirms at its disk, and is dropped with those events. The model breaks P11 without `EPOCHS_MODE`. |
| A mode that is fixed in the enrolment notice | It is wrong in a recovered cell, which lacks events that had landed. It is also wrong for an epoch that carries locally confirmed events, and a leader of 0.3.0 would not record it. Not built. |
| **Kept:** the journal fixes each epoch's mode, and *offers* the epoch. The ledger records the offer, with the cell's life, once the epoch has landed enough. | One rule covers a recovery, a change of mode and an upgrade of the level. The record is made in the entry that lands the last such event. |

A drop travels in entries as a loss with a flag, so checkpoints, catalogs, unwinding and early windows needed no second list. Readers see it apart, as `drops`. A Go reader of 0.3.0 would take it for a loss, so such an entry has version 2. A page of JSON with no `level` is not refused at a drop, because nothing is left out of it and no amount changes.

## What an append returns

A drop carries unconfirmed events to a new epoch, with new places and times. Rewriting their ids' entries at the carry would need a second crash-safe write path. So results are worked out from the epochs' plans, which the state already keeps. Only a corrected clock makes the journal read the events back.

An unreadable event that was never confirmed is *forsaken* in the new epoch's plan. The cell does not wait for it, and its id no longer counts. Renaming it like a repeat would have kept the id, and confirmed a retry that never lands.

## A change of mode

The old epoch must land whole, and a busy host always has an event on its way. So appends pause while the last events land and the new epoch enrols. The pause is limited, since a local host must go on saving if it is cut off. An append that outwaits the pause is carried, and the new epoch cannot be dropped until that has landed.

At level 1 a local epoch stays local, because the other mode could save nothing there. A new journal with the flag answers 409 `level`.

## Trackers and forced retirement

Renews have no ids, so a tracker that sent them again after each 504 would add a copy for every timeout. The error lets it wait longer for the same events instead.

`--retire-on-exit=force` saves untracked assumed reaps, dated at the seal. A tracked assumed reap would be placed at the last renew, and would give away up to a third of a lease that did run.

## Evidence

`model/drops.pml` holds in 1,412,595 states, and fails without each of six rules. The seeded simulation found [these bugs](bugs/bug-821-faults-of-the-first-drop.md).
