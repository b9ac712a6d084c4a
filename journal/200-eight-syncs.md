# An election in eight syncs

An election [took eleven syncs](135-slow-is-not-dead.md), one after another.

| Syncs | For | Now |
| --- | --- | --- |
| 2 | Writes that were under way | They stay. |
| 2, and then 2 | Two copies of the term and vote: the candidate's, and then the voter's | They overlap. |
| 1 | The term's first entry | It stays. |
| 4 | Two manifests, each with its directory | 3: the directory is synced once. |

The candidate used to ask for votes only once its term was saved, since the library can
[win without its own vote](139-departures-from-raft.md). But the danger is in winning, not in asking. It
now asks at once, and counts no vote until its term is saved. If its log has unsynced entries it
waits as before, or a crash could leave it with votes that were given for a longer log.

Until a new leader has committed, on the simulated clock, as median and worst of 50 seeds
(`go test ./internal/store/consensus -run SlowDisksElect -v -seeds 200`):

| Syncs of the survivors | Before | After |
| --- | --- | --- |
| 0.5 s on one of two | 4.9 s, 6.7 s | 4.4 s, 4.7 s |
| 0.3 s on both | 3.8 s, 4.1 s | 2.9 s, 3.2 s |
| 2 s on both | 21.4 s, 22.6 s | 15.5 s, 16.5 s |
| 1 s on all four | 11.2 s, 11.6 s | 8.1 s, 8.7 s |

Raft needs only one copy of each file. The second is what lets a replica lose either to damage and
keep its word, and a copy that was saved after the answer could be the older one. So we kept both.
Syncing the two at once would save two more, but the vote's copies are overwritten in place, and one
power cut could tear both.
