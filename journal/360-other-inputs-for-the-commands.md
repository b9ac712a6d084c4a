# Other inputs for the fixes to the commands

**Problem.** Each of bugs 503 to 525 was fixed against one input. These others were tried with the real binary, and found [bugs 700 to 706](bugs/README.md).

| Area | Tried | Result |
| --- | --- | --- |
| `append`, cut short and run again | A file, a pipe, `--stream`, `zcat`, CloudEvents, another working directory, no home, a kill at the end | 60,000 of 60,000 each |
| | Two at once, and again after a finished run | Each is saved, as documented |
| | A file that has grown | Refused, with the choice |
| | A running program, a shorter input, `localhost`, root after another user, no `TMPDIR` | Bugs 700 to 704 |
| | After those fixes: four at once, each with nine runs, while the agent was killed three times and the replica once | 100,000 of 100,000 each, in order |
| Paths | 39 forms of `--db`, 12 archive URLs, `~` and `${X}` in ten other settings | Bug 706. `localhost`, `$1/x` and `postgres//h/db` still pass for names of files. |
| tmpfs | Links, chains of links, a bind mount | Bug 705 |
| Loopback | Another user on `127.0.0.1`, `127.0.0.2`, `localhost` and `[::1]` | 403, but for `/metrics` |
| libpq | 25 settings | Each works or is refused by name. `channel_binding=require` fails only on connecting, as the server had no TLS. |
| `bills` | Each listing over a loss, ten commit numbers, open and future ranges, the metrics | Right. No unresolved entry was made. |
| S3 | A stand-in that is deaf, mute, stops within a reply, or takes 400 KB/s, with a timeout of 2 s | Every event was archived. |
| Parquet | Files of 0.3.0 beside new ones with usage, notes, sizes and dimensions | pyarrow 25, Polars 1.44 and DuckDB read them as the manual says. |

The hashes that bug 700 added cost nothing measurable: 100,000 events took 1.25 to 1.57 s before, and 1.23 to 1.44 s after.

## What was left

**Polars on a mixed archive.** With no options it refuses a file with more columns than the first, and also one with fewer. So no added file and no order of files can help. Only rewriting old files would, or never adding columns.

**A lone `PLIMSOLL_RETAIN`.** `PLIMSOLL_RETAIN=1h plimsoll store …` is a documented way to set a replica's retention, and is the very same input as the mistake. Beside `PLIMSOLL_TO`, `PLIMSOLL_EVERY`, `PLIMSOLL_NAME` or `PLIMSOLL_S3_TIMEOUT`, the replica leaves it out. A lone `PLIMSOLL_MAX_BYTES` likewise reaches both the agent and a replica.

**12,000 simulated hosts.** On four cores they did not enrol within the minute, in two runs with `--tls` and one without. The cores were never idle in the run that was sampled. All certificates were written after 20 and 32 s, while hosts were already connecting. Alone, `BenchmarkIssueAtOnce` issued 12,000 in 14 s on those cores. So certificates take a quarter to a half of the minute there, and whether the run starts on a larger machine is not shown.
