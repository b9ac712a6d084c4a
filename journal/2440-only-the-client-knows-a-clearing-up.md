# 2440: only the client knows a clearing-up

**Problem.** A stop that is dated after the daemon left its sandbox out of the running ones proves nothing (bug 5032). A restarted agent could not tell such a stop from the true end of a run, and charged the daemon's absence ([bug 5321](bugs/bug-5321-an-end-as-of-now-in-a-resumed-history.md)).

**Tried, and undone** (`99515741`). A new tracker read each assumed end from the journal's table, and gave a `missing` note to a stop that was dated after it. Within an hour, a model found three wrong amounts on real processes, which 0.6.0 gets right:

| Reported as | What happened | Charged | Ran |
| --- | --- | --- | --- |
| 5800 | A new run of the name was recorded late, and dated before the assumed end. Its stop was taken for the old run's. | 0 s | 35.5 s |
| 5801 | The same, but the stop came in a history, and its take only afterwards. | 0 s | 35.4 s |
| 5803 | The daemon's list wrongly left the sandbox out, and a client of 0.6.0 dropped the yes that showed so. | 0.8 s | 12.5 s |

In 5801 and 5803 the agent has the same evidence as in 5321. The table also forgets all but 4,096 stopped sandboxes when it is full.

**Choice.** The client has seen the list, the takes and the answers in their order, so it marks the stop. All three histories are then billed exactly, also with a client or an agent of 0.6.0.

| Option | Why not |
| --- | --- |
| A field of the change | An agent of 0.6.0 refuses an unknown field, and the client would drop the stop with its meters. An agent can go back to 0.6.0 between any two requests, so asking first is not enough. It ignores a header. |
| A `missing` note at every assumed end | No later start could then overrule a daemon's wrong list. |
| Marking the stop of any sandbox that the list left out | Built first. With no take in the history there is no `heard` note, so the assumed end holds anyway: the starting code billed those histories rightly. It added a note to the end of every sandbox that had slept since before the tracker began. |

**Found on the way.** The note of bug 5032 made a run free if its take was given after its stop ([bug 6100](bugs/bug-6100-a-take-after-its-own-clearing-up.md)), and was left out once over 32,768 sandboxes had died ([bug 6101](bugs/bug-6101-many-deaths-forgot-the-list.md)).
