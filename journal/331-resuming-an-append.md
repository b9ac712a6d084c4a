# Resuming an interrupted append

**Problem.** `append` sends about 1 MiB at a time. After an interrupt nobody knows whether the last request was saved, and a second run saved everything again: 191,498 events were billed of 150,000 (bug 503). Yet after a run that finished, the same input must count as new events.

| Option | Result |
| --- | --- |
| Ids made from the content alone | A finished input could never be appended again. |
| A count of confirmed events alone | One request stays in doubt after SIGKILL. |
| One id in each request, as a marker | A request whose marker is a duplicate still saves its other events, and asking first races with a request that the agent is still saving. |
| A record of the run, and ids from its random name and each event's place | Chosen. |

The record has the hash of the events that were sent, and the count that were confirmed. A later run skips the confirmed ones, so only the one unanswered request depends on the agent remembering ids. The record is locked while its run lives, so two runs of one file at once are two loads.

An input that shares only its beginning with an interrupted one may be that file mended, or its remainder, if the events repeat. Either guess bills wrongly, so the run refuses and asks. A stream cannot be read ahead. It is held until it has repeated what was sent, but a running program may begin with the same event every time, so a slow stream with no times counts as new.

**Cost.** The events have ids, which readers see and the journal remembers. On four busy cores, a million events took 3.6 to 3.8 s, against 2.6 to 3.3 s before. One event took 23 to 32 ms, against 24 to 25.

**Checked** with real processes: a file, a pipe and a stream of 300,000 events, each ended six to eight times by SIGINT, SIGKILL or the agent's death, were each billed exactly 300,000.
