# The TypeScript client

TypeScript had no client, and the Python client could only be put on `PYTHONPATH`. The new client follows the Python one: it queues and posts, and the agent runs the tracker. These choices are particular to Node.

## Clocks

A change is identified by its sandbox, step, time and amounts, and `Date.now()` has only milliseconds. The load test records 20,000 equal meters for one sandbox. With times cut to milliseconds, 162 of them were billed. So `now()` counts microseconds by `hrtime`, keeps within the millisecond that `Date.now()` shows, and never repeats a time.

The agent expects `CLOCK_BOOTTIME`, and ignores an uptime from the future.

| Source | Why it does not do alone |
| --- | --- |
| `process.hrtime` | It is `CLOCK_MONOTONIC`, which stops in a suspension. |
| `os.uptime` | It has steps of 10 ms, and a container may show its own age there. |
| A native module | Every install would need a compiler. |

The client adds to `hrtime` the greatest lead that `os.uptime` has shown over it. That is exact with no suspension, and otherwise up to 10 ms low. If `os.uptime` is behind `hrtime`, the change gets no uptime. The tests imitate a suspension; no machine was suspended.

## The appender dates every event

An append may leave the first try for the journal to stamp. In Node, calls that are not awaited overtake each other on separate connections, and a stalled agent stamps late. So the appender dates each event at the call. The price is that an event which waits over `--grace` may be moved. A caller's id with no time is refused, because a second call would give it another time, which is an `id_conflict`.

## Packages

npm installs only from the root of a git repository, so the one `package.json` is there, and its `prepare` script compiles. A second manifest in `clients/typescript` would have to be kept equal. The output is CommonJS, which Node 20 can both `require` and `import`. pip takes a subdirectory.

## Figures

`go test ./internal/testing/e2e/kittest -run TestTheTypeScriptClient -v` printed these on four cores of a busy machine, which also ran the cells.

| Load | Result |
| --- | --- |
| 20,000 changes at once, with the agent killed and restarted among them | 2.0 to 2.3 s |
| 200 callers append single events for about 6 s, while the agent, each replica and the biller are killed | 24,764 appends, and 17,629 with `--ack landed` |

Every bill was exact.
