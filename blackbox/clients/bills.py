"""Reads the bills during a run and at its end, with `plimsoll bills` and with SQL."""

from __future__ import annotations

import collections
import concurrent.futures
import contextlib
import datetime
import json
import os
import random
import sqlite3
import subprocess
import time
from collections.abc import Iterable, Iterator

from blackbox import truth
from blackbox.lab.services import PG
from blackbox.machine import Node
from blackbox.records import Record, lines, micros, page_hash, rfc3339, row_print


def bills(n: Node, *args: str, db: str | None = None) -> list[Record]:
    r = subprocess.run(
        [n.setting("bin", n.bin), "bills", "--db", db or n.db, "--json", *args],
        capture_output=True,
        check=True,
        timeout=120,
    )
    return [json.loads(x) for x in r.stdout.splitlines()]


def has_closed(n: Node, *args: str) -> bool:
    """Whether the database has a closed window. It may not have been made yet."""
    with contextlib.suppress(subprocess.CalledProcessError):
        return bool(bills(n, "--windows", *args))
    return False


def billwatch(n: Node) -> None:
    """Records each closed window and its rows when first seen, follows rows by commit, and asks for single tenants' bills."""
    log = n.log("billwatch-" + n.biller)
    since: list[str] = []
    after = 0
    tenants = collections.deque(["t0"], maxlen=300)
    while True:
        time.sleep(0.5)
        with contextlib.suppress(subprocess.SubprocessError):
            windows, t = bills(n, "--windows", *since), n.now()
            rows = bills(n, *since, "--to", windows[-1]["window_end"]) if windows else []
            by_line = bills(n, "--lines", *since, "--to", windows[-1]["window_end"]) if windows and n.lines else None
            for w in windows:
                if by_line is not None:
                    log(
                        k="lines",
                        start=w["window_start"],
                        h=page_hash(sorted(row_print(r) for r in by_line if r["window_start"] == w["window_start"])),
                    )
                log(
                    k="closed",
                    t=t,
                    w=w,
                    h=page_hash(sorted(row_print(r) for r in rows if r["window_start"] == w["window_start"])),
                )
                since = ["--from", w["window_end"]]
            if rows := bills(n, "--after-commit", str(after)):
                log(
                    k="followed",
                    t0=t,
                    t=n.now(),
                    whole=windows[-1]["window_end"] if windows else None,
                    rows=[[micros(r["window_start"]), r["tenant"], row_print(r)] for r in rows],
                )
                after = max(r["commit_number"] for r in rows)
                tenants.extend(r["tenant"] for r in rows)
            tenant, to = random.choice(tenants), (int(n.now()) // n.window - random.randrange(6)) * n.window * 10**6
            log(
                k="tenant",
                tenant=tenant,
                to=to,
                prints=sorted(row_print(r) for r in bills(n, "--tenant", tenant, "--to", rfc3339(to))),
            )


def view(db: str, name: str, before: str) -> Iterator[Record]:
    """A view's rows for the windows before a time, as the database's own client reads them."""
    query = f"select * from {name} where window_start < {micros(before)}"
    rows: Iterable[Record]
    if db.startswith("postgres"):
        psql = PG + "/psql"
        rows = map(
            json.loads,
            subprocess.check_output(
                [psql, db, "-AtXc", f"select row_to_json(r) from ({query}) r"],
                env=os.environ | {"PGCLIENTENCODING": "UTF8"},
            ).splitlines(),
        )
    else:
        cursor = sqlite3.connect(f"file:{db}?mode=ro", uri=True).execute(query)
        rows = (dict(zip((c[0] for c in cursor.description), row)) for row in cursor)
    for r in rows:
        sets = {k: json.loads(r[k]) if isinstance(r[k], str) else r[k] for k in ("dimensions", "sizes_us", "meters")}
        # Tables double each backslash
        sets["dimensions"] = {k: v.replace("\\\\", "\\") for k, v in sets["dimensions"].items()}
        yield (
            r | sets | {"values": sets["meters"]} | {k: rfc3339(v) for k, v in r.items() if k.endswith("window_start")}
        )


def take_bills(n: Node, name: str, db: str) -> tuple[list[Record], tuple[str, str]]:
    windows = bills(n, "--windows", db=db)
    log, to = n.log("bills-" + name), ("--to", windows[-1]["window_end"])
    rows = bills(n, *to, db=db)
    for k, found in {
        "window": windows,
        "row": rows,
        "adjustment": bills(n, "--adjustments", *to, db=db),
        "unresolved": bills(n, "--unresolved", *to, db=db),
        "line": bills(n, "--lines", *to, db=db),
        "adjustment line": bills(n, "--adjustments", "--lines", *to, db=db),
        "sql line": view(db, "bill_lines", to[1]),
        "sql adjustment line": view(db, "adjustment_lines", to[1]),
    }.items():
        for r in found:
            log(k=k, r=r)
    return rows, to


def explained(n: Node, tenant: str) -> Record:
    try:
        return {"k": "explained", "r": {"tenant": tenant, "stays": bills(n, "--explain", "--tenant", tenant)}}
    except (subprocess.CalledProcessError, subprocess.TimeoutExpired) as error:
        return {"k": "unexplained", "r": {"tenant": tenant, "said": str(error.stderr)}}


def final_bills(n: Node) -> None:
    rows, to = take_bills(n, n.biller, n.db)
    log = n.log("bills-" + n.biller)
    tenants = sorted({r["tenant"] for r in rows if truth.kind(r["tenant"])})
    with concurrent.futures.ThreadPoolExecutor(5) as pool:  # each waits for the biller's next checkpoint
        for record in pool.map(lambda tenant: explained(n, tenant), random.sample(tenants, min(40, len(tenants)))):
            log(**record)
    with open(n.records("closers-" + n.biller), "w") as f:
        for name in ("tally", "rival") if n.rival else ("tally",):
            for r in lines(n.path(name + ".log")):
                if r["msg"] == "closed":
                    f.write(
                        json.dumps(
                            {
                                "by": name,
                                "t": datetime.datetime.fromisoformat(r["time"]).timestamp(),
                                "from": r["from"],
                                "to": r["to"],
                            }
                        )
                        + "\n"
                    )
    if not n.rival and not n.retain:  # a new biller, with little memory, reads everything in one go
        db = n.data + "/afterwards.db"
        with open(n.path("afterwards.log"), "w") as out:
            p = subprocess.Popen(
                [
                    n.bin,
                    "tally",
                    "--db",
                    db,
                    "--second-db",
                    "--memory",
                    "256MiB",
                    "--scratch-dir",
                    n.data,
                    "--tls-dir",
                    n.tls + "/biller-c",
                    *map(n.store_flag, range(len(n.cells))),
                ],
                stdout=out,
                stderr=out,
            )
        try:
            for _ in range(120):
                time.sleep(0.5)
                with contextlib.suppress(subprocess.SubprocessError):
                    if bills(n, "--windows", "--from", to[1], db=db):
                        break
        finally:
            p.terminate()
            p.wait()
        # As in a cell that was restored from its archive
        if "no longer retains" not in open(n.path("afterwards.log")).read():
            take_bills(n, "afterwards", db)
