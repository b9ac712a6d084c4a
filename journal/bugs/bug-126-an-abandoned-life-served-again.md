# An abandoned life served again

**How it showed.** A cell was recovered, and two of its addresses were replaced. The two old replicas came back and elected a leader. Their watermark was 14 s behind the published one, and three hosts landed 300 events there that were never billed.

**Found by** a tester, a model.

**Cause.** Only a hello from the later life told a replica that it was superseded. That life greeted only its own members and answered no other life, and a restart forgot what had been heard.

**Fix.** A later life answers an earlier one's hello. A replica that hears of a confirmed one saves that in its state, and starts no election. It can still be a survivor, if the later life is destroyed in its turn.

**Cost.** One optional field in the state.

**What is left.** Old replicas that never reach a replica of the later life, as when every address has changed, look just like a healthy majority. Clients do not compare lives. So the runbook says to empty them.

**Test.** `TestP4AnAbandonedLifeNeverServesAgain`.
