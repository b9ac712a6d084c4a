# Parcels in batches

**Problem.** A copy of the log ran at 260 MiB/s nearby and 68 at 70 ms, because the link was idle for a round trip and a read between parcels.

**Design.** A request names the entry that it follows, so the asker cannot name later parcels. Instead the sender answers with 32 MiB of parcels, and says in each where that batch ends. The next request goes out when the first part arrives, provided that the batch before has been stored. A leader of 0.3 sends one parcel, and still gains from the early request. Parcels also have eight connections of their own, since Linux keeps only a few MiB in flight on each.

**Figures.** In the seeded cluster at 70 ms, 15 packed segments took under 2 round trips, against 20 when sent singly.

**Cost.** Up to two batches in memory at each end.
