# Bug 207: a retry landed twice from two connected copies

**Showed.** A journal and its copy both shipped. An event went to one, and its retry to the other, which saved it again. Both landed.

**Found by** a reread of the limits in `docs/promises.md`, which listed it as unavoidable. It is not: the store sees both ids.

**Cause.** A journal read its host's other ids only at a welcome, and the store compared none.

**Fix.** The leader lands a batch only if its journal has read all that the host's other epochs have landed, or if it can show that the batch repeats none of the rest. For that it keeps hashes in memory, from the first such batch on. Otherwise it refuses, and the journal reads again and leaves its repeats out. A leader that has lost the hashes only refuses more. It also has such journals reconnect, after waits that double from 1 s, so that they can answer `duplicate`.

**Cost.** A batch has a new field. The leader decodes the batches of such a host a second time, and keeps up to about a million hashes. Each refusal for a true repeat takes a new epoch. Three transcripts show the new reconnection.

**Found while checking it.** With retries sent to every journal, the simulation showed two holes in the first version: a retry whose id is local and whose first try was stamped, and a split batch, which was bug 293. It now always sends them.

**The second fix.** Two clones of a daemon repeat every renew, and would take epochs without end. So the first fix stopped comparing renews with no meter after 256 refusals in a term, and they landed twice. Now all are compared, and after 256 epochs the journals take turns of a minute (`rota.go`). The one that has the turn meets no new repeat, and leaves out a minute's in one epoch. Only delaying the loser's next epoch was considered, and not built: it would find new repeats each time, and never ship.

**Its cost.** While clones go on repeating, the watermark is a minute late for each but one, and they take one or two epochs a minute. A new leader counts afresh.

**Tests.** `TestP1ARetryThatGoesToAnotherConnectedCopyIsADuplicate`, `TestP1TwoTriesThatRaceThroughTwoJournalsLandOnce`, `TestP1ARetryLandsOnceThoughItsFirstTryIsBeingAdopted`, `TestP1ARetryLandsOnceThoughItsJournalGaveUpReading`, `TestP8TwoBusyJournalsOfAHostBothShip`, `TestP1ClonesThatRepeatEveryRenewLandEachOnceInFewEpochs`.
