# Bug 561: about one seeded history in 4,000 was misbilled by a few seconds

**Showed.** Seeds of `TestP9TheBillsOfTrackersAreWhatRan` were off by 0.3 to 7 s, and nothing was listed as unresolved.

| Seeds | Cause | Fix |
| --- | --- | --- |
| 12210, 30416 | A sandbox died while a new tracker's history waited for a failing journal. The tracker asked nothing until then, and renewed the sandbox at the end of a suspension. | It asks while the history waits, and states the answers with their own times. A late no is said again after each later suspension. |
| 21913, 40175 | The same wait, with the death just after it. No renew showed that the sandbox ran during the wait. | The same |
| 22821, 57060 | The history had only a new start of a listed name. The tracker took that for proof that the listed run went on, and signed and renewed the dead run. | A new start replaces the listed run, and a `missing` note goes before it in the same append. |
| 33503 | A cut-off host's clock stepped forward and then back. The journal noticed a step back only if it led to an unchecked clock. So the tracker trusted the times, and took an old start that was given again for a new one. | A step back from an unchecked clock counts too. |
| 57220 | Renews that waited in the queue were saved after the late stop that overruled them, and put the sandbox back on the list. A later tracker took that run up. | Such renews are not saved. |
| 205102 | A waiting tracker signed a suspension for a sandbox that it had been told was dead, and a crash lost the no. | No sign follows such a no. |
| 202123, 211168 | A tracker began under a slow clock, so an old take that was given again seemed to come from its takeover. | Only a change within a lease of the tracker's beginning, on either side, counts as that. The tracker also asks the journal again whether the clock was wrong. |

The Python client already asked while it waited, so only the late no is new for it.

**Tests.** `TestTheRarestHistoriesAreBilledAsTheyRan` and `TestATrackerBillsARunWhoseEndHasNoTime`.
