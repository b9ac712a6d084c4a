# Spare replicas

**Problem.** With three replicas and one dead, a reboot of another stalls the cell until somebody vouches, because its restart gate needs both peers. A dead machine may wait days for repair.

**Design.** A spare is a Raft learner whose address is marked in the membership. Package `standin` times each voter's absence, on every replica, so an election does not restart the minute. A replica's own pause adds at most 250 ms to that count. A voter that answers but stores nothing counts as dead, and so does one that is copying to a new disk.

| Choice | Why |
| --- | --- |
| The dead voter becomes a learner, and is not removed | It keeps its id and its log, so its return costs no copy. No gate waits for a learner. |
| One joint change, not two single ones | Single changes pass through four voters or two. With four, a gate may pass without the spare, which alone may share the newest entries with the old disk. The entry that ends a joint change tells a majority of the old voters who the new ones are. This was reasoned, and only the joint change was built. |
| The vote goes back after 5 s of keeping up | A crash loop would otherwise cost a minute's exposure each time. |
| A spare's report counts at no gate while it does not vote | It may lack committed entries. So a spare does not help when power returns without a voter, and the manual advises five replicas for that. |

Swaps make changes of members routine, which exposed [bug 830](bugs/bug-830-a-gate-trusted-a-replaying-peer.md).

**Tests.** `TestSpares` in the seeded simulation swaps after 0.1 to 1 s, amid the other faults, and cuts power during swaps. 750 seeds passed. Its five planted bugs fell at seeds 7 to 102.
