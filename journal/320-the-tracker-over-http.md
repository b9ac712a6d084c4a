# The tracker over HTTP

## The problem

The Python tracker was a twin of the Go one: 1,978 lines, kept in step by replaying transcripts. Every further language would have needed the same. Two trackers on one agent could not see each other (bug 501).

## The decision

The agent runs the Go tracker, in `internal/agent/hosted`. A client queues and posts, with the three requests in docs/reference/api.md. The Python client's tracker is now about 500 lines, and has no rule about a sandbox's life.

| Question | Choice | Why, and what else was considered |
| --- | --- | --- |
| Who knows which sandboxes run? | The agent. Each reply lists the request's sandboxes that are `stopped`. | A client that took its last change would be wrong for a history that is newest first, or for a late stop of an earlier run. It would need `order.go` again. |
| Who times the renews? | The client | An agent that renewed by itself would bill for a dead daemon's sandboxes. |
| A history in parts | Any PUT with the running token adds to the history. `more` postpones the assumed ends, and `part` reveals a restart between parts. | Staging all parts and then switching needs the old tracker and the whole new history in memory at once. Letting a second PUT replace the tracker lets a delayed retry bring back a stale history. The price: the first part fences. |
| Bad input | The body is decoded once to check it, and again to apply it, 1,000 items at a time. Over 1 MiB it waits in a file. | The whole of 100,000 sandboxes is over 20 MB of JSON, which the agent has no room for. |
| A refusal by the journal | The other changes are saved, and the error lists the refused ones | All or none would need the tracker to take back saved events. |
| `seq` | Orders only `alive`. Changes are taken with any `seq`. | A change is idempotent, so dropping an old one gains nothing and could lose it. |
| A failing journal | One request waits 5 s. Later ones are refused at once, with the journal's code. | The client has a queue already. Retries must not grow a second one. |
| A PUT's renews | Dated at its arrival. `"renew": false` leaves them out. | The Python sender cannot ask `alive` when it resumes: a caller of `record` may hold `alive`'s lock and be waiting for that sender. |

## Fences

The client makes the token. If the agent made it, a stale daemon could start last after the agent's restart, and fence the live one.

"Fenced for ever" and "bounded" conflict. The agent keeps 4,000 hashes, in two files of a fixed size that a full disk can overwrite. Once it has dropped one, or lost both files, it answers `fenced` to a POST with an unknown token while another tracker runs. No correct client posts before its PUT, so that is safe. A Bloom filter would have refused new tokens by chance. Answering `fenced` with no tracker running would stop the live daemon after a restore of the journal.

Two cases remain. A daemon that was paused through 4,000 successors can take over if it is the first to reach a restarted agent. And of two daemons that both wait for an absent agent, or for `cell upgrade`, with no PUT behind them, either may start last.

## Found on the way

- A late change queues `heard` notes for later changes. The reply did not wait for those, and the next request could get a 503.
- A dead daemon's long PUT could finish its check after its successor's short one, and fence it. A request whose client has gone is now dropped before its turn.
- A start that is given again during the agent's restart goes into the history, where it would begin a run. The client keeps the last stop of 32,768 names, and sends it too.
- A change that is already past `--max-late`, and is recorded while the agent is away, reaches the tracker as history. It is then treated as history is, and not refused.

## Evidence

`TestDaemonsAreBilledWhatRanThroughARollingUpgrade` and `TestExampleDaemons` compare every tenant's every window with what ran, to the microsecond. The tests of the Python client of 0.3.0 pass against the new agent.
