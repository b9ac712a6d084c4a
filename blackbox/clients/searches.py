"""The observer's searches, exports, lists of windows and tenants' watermarks. Its cursors and names come from reader 0's record."""

from __future__ import annotations

import csv
import json
import os
import queue
import random
import re
import shutil
import subprocess
import threading
import time
import urllib.parse
from collections.abc import Callable

from blackbox.connection import NO_REPLY, NOT_SENT
from blackbox.machine import Node, Replicas
from blackbox.records import Record, micros, plain, rfc3339

FILTERS: list[list[str]] = [
    ["tenant"],
    ["sandbox"],
    ["sandbox"],
    ["tenant", "sandbox"],
    ["host", "tenant"],
    ["host"],
    [],
]

csv.field_size_limit(1 << 20)


def parquet(files: str) -> list[tuple[str, int]] | None:
    """[(file, plain(event))], or None if duckdb is not on PATH."""
    if not shutil.which("duckdb"):
        return None
    query = f"""set threads=1; copy (select * exclude (time, reported_time), epoch_us(time) t, epoch_us(reported_time) rt
                from read_parquet('{files}', filename=true, union_by_name=true, hive_partitioning=false)) to '/dev/stdout' (format json)"""
    with subprocess.Popen(["duckdb", "-c", query], stdout=subprocess.PIPE) as p:
        return [
            (
                r["filename"],
                plain(
                    r
                    | {
                        "time": rfc3339(r["t"]),
                        "reported_time": r["rt"] and rfc3339(r["rt"]),
                        "labels": r["labels"] or {},
                    }
                ),
            )
            for r in map(json.loads, p.stdout or ())
        ]


def seq_of(cloud_event: Record) -> int:
    """The seq, or -1 if the id is not that seq, alone or with 16 hex digits."""
    seq = int(cloud_event["sequence"])
    return seq if re.fullmatch(rf"{seq}(-[0-9a-f]{{16}})?", cloud_event["id"]) else -1


def parse(form: str, path: str) -> list[int]:
    if form == "parquet":
        return [row[1] for row in parquet(path) or []]
    with open(path, newline="") as f:
        if form == "csv":
            return [
                plain(
                    r
                    | {k: json.loads(r.get(k) or "{}") for k in ("values", "labels", "sizes", "dimensions")}
                    | {k: r.get(k) == "true" for k in ("clock_fault", "guessed")}
                )
                for r in csv.DictReader(f)
            ]
        rows = [json.loads(line) for line in f]
    if form == "cloudevents":
        rows = [
            r["data"]
            | {
                "host": r["host"],
                "epoch": r["epoch"],
                "seq": seq_of(r),
                "type": r["type"].split(".")[-1],
                "time": r["time"],
                "reported_time": r.get("reportedtime"),
                "clock_fault": r.get("clockfault"),
                "guessed": r.get("guessed"),
            }
            for r in rows
        ]
    return [plain(r) for r in rows]


def run(n: Node) -> None:
    log, width = n.log("searcher"), n.window * 10**6
    pages: list[tuple[str, int]] = []
    events: list[Record] = []
    unplaced: queue.Queue[str] = queue.Queue()

    def tail() -> None:
        with open(n.records("reader-0"), "ab+") as f:
            f.seek(0)
            line = b""
            while True:
                line += f.readline()
                if not line.endswith(b"\n"):
                    time.sleep(0.1)
                    continue
                r, line = json.loads(line.strip() or "{}"), b""
                if r.get("k") == "page":
                    events.extend(
                        {k: e[k] for k in ("host", "tenant", "sandbox")} | {"t": micros(e["time"]), "page": len(pages)}
                        for e in random.sample(r["ev"], min(2, len(r["ev"])))
                    )
                    pages.append((r["c"], r["w"]))

    def question() -> tuple[Record, Record]:
        """Some of an event's names, and perhaps times around it."""
        e = random.choice(random.choice([events, events[-300:]]))
        names = {k: e[k] for k in random.choice(FILTERS)}
        times = {
            k: t
            for k, t in (
                ("from", e["t"] - random.choice([0, 1, 10**5, 3 * 10**6])),
                ("to", e["t"] + random.choice([0, 1, 10**5, 3 * 10**6])),
            )
            if t
        }
        broad = not names.keys() - {"host"} or names.get("tenant") == "t0"
        times = {k: t for k, t in times.items() if broad or random.random() < 0.4}
        return e, names | (times if len(set(times.values())) == len(times) else {"from": e["t"], "to": e["t"] + 1})

    def spelled(q: Record) -> Record:
        return {k: rfc3339(v) if k in ("from", "to") else v for k, v in q.items()}

    def search(cell: Replicas) -> None:
        e, q = question()
        start = random.choice(pages[max(0, e["page"] - random.choice([5, 100, 10**6])) : e["page"] + 1])[0]
        until = (
            None
            if "to" in q and q["to"] < pages[-1][1] and random.random() < 0.5
            else random.choice(pages[e["page"] :])[0]
        )
        cursor = start
        found: list[int] = []
        marks = []
        limit = random.choice([3, 100, 10000])
        for _ in range(300):
            s, page, asked = cell.call(
                "GET",
                "/v1/events?"
                + urllib.parse.urlencode(
                    {"cursor": cursor, "limit": limit, **spelled(q), **({"until": until} if until else {})}
                ),
            )
            if s == 200:
                found += map(plain, page["events"] or [])
                cursor = page["cursor"]
                marks.append([len(found), micros(page["watermark"])])
                if page.get("done"):
                    log(k="search", q=q, start=start, until=until, found=found, marks=marks, **asked)
                    return
            elif s not in (NOT_SENT, NO_REPLY, 503):
                log(k="refused", q=q, c=cursor, err=page["error"], **asked)
                return
        time.sleep(0.1)

    def export(cell: Replicas) -> None:
        e, q = question()
        form, out, span = (
            random.choice(["jsonl", "csv", "cloudevents"] + ["parquet"] * bool(shutil.which("duckdb"))),
            n.data + "/export",
            {},
        )
        if random.random() < 0.4:
            q = {k: v for k, v in q.items() if k not in ("from", "to")} | {"window": rfc3339(e["t"] // width * width)}
        elif "to" not in q or q["to"] > pages[-1][1] or n.retain and "from" not in q:
            span = {"cursor": random.choice(pages[: e["page"] + 1])[0], "until": random.choice(pages[e["page"] :])[0]}
        t0 = n.now()
        command = [n.bin, "read", "--store", ",".join(n.stores), "--tls-dir", n.tls + "/watcher", "--format", form]
        command += ["-o", out, *(f"--{k}={v}" for k, v in (spelled(q) | span).items())]
        r = subprocess.run(command, capture_output=True, text=True)
        resealed = "read it with --resealed" in r.stderr
        if resealed and "window" not in q:
            r = subprocess.run([*command, "--resealed"], capture_output=True, text=True)
        made = os.path.exists(out)
        log(
            k="export",
            t0=t0,
            q=q,
            start=span.get("cursor"),
            until=span.get("until"),
            form=form,
            rc=r.returncode,
            resealed=resealed,
            said=r.stderr[-300:],
            found=parse(form, out) if made else None,
        )
        if made:
            os.remove(out)

    def windows(cell: Replicas) -> None:
        t = random.choice(events)["t"]
        q = {
            k: v
            for k, v in (
                ("from", t - random.choice([0, t % width, 10**7])),
                ("to", t + random.choice([1, width - t % width, 10**7])),
            )
            if random.random() < 0.7
        }
        asking = spelled(q)
        listed: list[Record] = []
        w: list[int] = []
        limit = random.choice([1, 7, 1000] if len(q) == 2 else [7, 1000])
        while True:
            s, r, asked = cell.call("GET", "/v1/windows?" + urllib.parse.urlencode(asking | {"limit": limit}))
            if s != 200:
                if s not in (NOT_SENT, NO_REPLY, 503):
                    log(k="refused", q=q, err=r["error"], **asked)
                return
            listed, w = listed + (r["windows"] or []), w + [micros(r["watermark"])]
            if not r.get("next"):
                log(k="windows", q=q, listed=listed, w=min(w), **asked)
                return
            asking["from"] = r["next"]

    def tenants(cell: Replicas) -> None:
        """A tenant's watermark, and a manifest that may name the held tenants."""
        tenant = random.choice([random.choice(events[-100:])["tenant"], "t%d" % random.randrange(40)])
        s, r, asked = cell.call("GET", "/v1/watermark?tenant=" + tenant)
        if s == 200:
            log(k="tenant", tenant=tenant, w=micros(r["watermark"]), c=r["cursor"], **asked)
            unplaced.put(r["cursor"])
        if s == 200 and (open_ones := int(n.now() * 1e6 - pages[-1][1]) // width) > 0:
            s, m, asked = cell.call(
                "GET", "/v1/windows/" + rfc3339((pages[-1][1] // width + random.randrange(open_ones)) * width)
            )
            if s == 200 and "held_tenants" in m:
                log(k="held", m=m, **asked)
                unplaced.put(m["to_cursor"])

    def place(cell: Replicas) -> None:
        """Cursors are opaque, so one is placed by the event that follows it."""
        cursor = at = unplaced.get()
        for _ in range(20):
            s, page, _ = cell.call("GET", "/v1/events?limit=1&wait=1s&cursor=" + at)
            if s == 200 and page["events"]:
                log(k="placed", c=cursor, next=[page["events"][0][k] for k in ("host", "epoch", "seq")])
                return
            at = page["cursor"] if s == 200 else at

    def repeat(f: Callable[[Replicas], object], pause: float) -> None:
        cell = Replicas(n, 4)
        while True:
            time.sleep(pause)
            if events:
                f(cell)

    threading.Thread(target=tail).start()
    for f, pause in (search, 0.15), (export, 1), (windows, 1), (tenants, 0.07), (place, 0.005):
        threading.Thread(target=repeat, args=(f, pause)).start()
