# Judging the remaining promises

The black-box check left 33 of 133 promises unjudged, and [three of its rules were looser than the manual](538-a-second-reading-of-changed-tests.md). It now judges all but S8 and M2, twelve of them only in part, and three new ones.

## The three rules

| Rule | It now requires |
| --- | --- |
| `guessed` after a small step back | The clock showed that time twice, whether it had been fast or became slow, and the event was read after the step. |
| `unknown_size` at level 1 | The sandbox's stays meet one of the two clauses of "Deposed stays" that depend on the level. Retention no longer excuses such an entry. |
| A new disk ends its first epoch | A retry was sent after the change of disk, and was still waiting at the fence. An epoch counts as the old disk's only if it can have enrolled before the change. |

The second rule was tried on two sets of 30,000 random histories, each billed by real cells of both levels. The first set showed that the rule misread "another host", and the second was then run once.

| Second set | Old rule | New rule |
| --- | --- | --- |
| Sandboxes that it would excuse | 15,861 | 541 |
| Real entries that it refused | 14 | 0 |

The biller listed 47, among them all 25 whose stays differed between the levels. So the rule is still only a necessary condition. An exact one would restate rules 3, 7 and 8.

## What the new scenarios found

| Bug | Seed | Fault |
| --- | --- | --- |
| 1181 | 731126 | The manual promised 403 for another name on every loopback listener. That holds only without TLS, as it now says. |
| 1182 | 731228 | A webhook request was one byte over 96 KiB. |
| 1183 | 731228 | After a lost state, part of a credit was given twice. |
| 1184 | 731228 | Setting `from` after a lost state dropped what that state was holding, unlisted. |
| 1185 | 731324 | A sandbox was left out of a history, and ended just as the tracker started. Its assumed reap was dated before `Alive` was asked, and so before its true end. The daemon's whole absence was then free. |

## Rules that failed, and were wrong

The same records were judged again, except for the damaged journal.

| It refused | It now requires |
| --- | --- |
| `guessed` on a time 2 s ahead, under a clock 3 s slow (731125). This rule was not new. | The time was over `--max-skew` ahead of the slow clock, and not of a right one. |
| `forgotten` for a sandbox that had moved or had a namesake (731124, 731324) | A new sandbox on one host is never listed. No listing excuses another row unless something was old enough to forget. |
| `guessed` on a host that was given an empty directory (731127) | That counts as a second journal. |
| Exit 1 for plain HTTP off loopback, and a refused recovery that said "majority" (731126, 731404) | What the manual says |
| A journal that did not verify before its damage (731427) | The probe had drawn one host twice. It now damages each once. |

## Other failures

- With seed 731127, a host took 5.9 s to ship through a follower, while 50 deliveries ran on the same six cores. Without those it took 2.1 and 2.4 s. The limit is unchanged.
- With seed 731708, grants moved 19 events of hosts that had no fault. The check's own proxy had stood still for 0.9 s, and every connected host of both cells lost its leader within 0.11 s. The rule is unchanged.
- With seed 731518, three plants found no answer about their one tenant. They now take any busy tenant.

## What was kept

The scenario `states` is gone, since it followed a design for lost Stripe states that has been replaced. So is the rule about the answer to a repeated meter. The four other new scenarios passed with seeds 760124 to 760127.
