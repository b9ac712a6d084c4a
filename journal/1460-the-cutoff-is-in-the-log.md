# The cutoff is in the log

**Problem.** In a model of 4,000 hosts, five hours in six end while some host is away. `tally --close-at cutoff` closes a window without such hosts. A standby or a rebuilt database must still give the same rows under the same ids, so no biller's clock may decide what a window has.

**Choice.** The leader writes a cutoff into entries, from level 3. An event is due at its time, or at the cutoff before its entry. The entry that takes the cutoff over a window's end has a cut. A cell in which nobody is passed writes no further byte, and readers make its cuts from its manifests.

| Question | Options | Why |
| --- | --- | --- |
| What does a cut count? | The window's events so far; or those and the late events of earlier windows, apart | The second. With the first, late events would be billed before any count had checked them. The ledger has both from what each entry adds to each window, so no event is decoded again. |
| How does a batch learn its cutoff? | From every entry; or only from an entry marked `late` | The second. A joined read of packed history moves batches between entries. It now stops at a marked entry, so due times are exact on every read, and live traffic is joined as before. |
| Does a replica check `late` and the passed list? | | No. Both go by bounds, and the state that a recovery works out backwards only estimates those. The simulation checks them against the events. |
| Where does a new epoch begin? | At the cutoff; or at the watermark, as before | The watermark, since the cutoff must move no event. So an epoch that enrols after a cut can add to that window without being named in it. `complete_through` covers that. |
| Do JSON pages and exports have due times? | | No. Their readers go by the watermark. The archive stores entries whole, so a restored cell has its cutoff and its record of `--close-at`. |

**A wrong guess.** I took new hosts to enrol at the watermark, so that a stream of them would stop the cutoff, and gave each enrolment a time from which it held the cutoff. An empty journal already enrols at its own clock. The rule also left a cut with no named host in 5 of 150 seeds, when one entry cut several windows. It is deleted.

**Retention.** A biller may read closed windows again to bill late events, and waiting would still have had those. If an absence outlasted `--retain`, they would have gone as soon as the host sealed them. So the ledger's marks of time now note the oldest unsealed window, and a position of a biller at the cutoff keeps the log from there. That position moves only at a close, and a full store stops the hosts that a close waits for. So the leader then passes those hosts, while the biller has closed every window that is cut. A stopped biller therefore has no host passed for its sake.
