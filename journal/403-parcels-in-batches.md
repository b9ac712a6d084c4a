# Parcels in batches

**Problem.** A copy of the log ran at 260 MiB/s nearby and 68 at 70 ms, because the link was idle for a round trip and a read between parcels.

**Design.** A request names the entry that it follows, so the asker cannot name later parcels. Instead the sender answers with 32 MiB of parcels, and says in each where that batch ends. The next request goes out when the first part arrives, provided that the batch before has been stored. A leader of 0.3 sends one parcel, and still gains from the early request. Parcels also have eight connections of their own, since Linux keeps only a few MiB in flight on each.

**Figures.** In the seeded cluster at 70 ms, 15 packed segments took under 2 round trips, against 20 when sent singly.

Real replicas 70 ms apart, on four overloaded cores, showed **no gain in the whole copy**. The logs had 170 to 230 MiB and differed between runs. That is only a few batches, so TCP's slow start and the unpacked tail weigh heavily. Whether a long copy fills its link is unmeasured.

| Build | Parcels, s | Until ready, s |
| --- | --- | --- |
| Before, under cubic | 2.5, 2.2 | 4.5, 4.2 |
| Batches, under BBR | 1.6, 2.0, and two not timed | 6.2, 4.2, 7.1, 5.2 |

**Cost.** Up to two batches in memory at each end.
