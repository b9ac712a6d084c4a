"""Readers that page through a cell's log, and a poller of its watermarks, status and manifests."""

from __future__ import annotations

import random
import re
import threading
import time
from typing import Any

from blackbox.connection import LEVEL, NO_REPLY, NOT_SENT
from blackbox.machine import Node, Replicas
from blackbox.records import Log, Record, fingerprint, micros, page_hash, rfc3339, slim


def digest(page: Record) -> Record:
    events = page["events"] or []
    return {"n": len(events), "h": page_hash([fingerprint(slim(e)) for e in events])}


def record_page(log: Log, page: Record, full: bool = False, **more: object) -> None:
    events = {"ev": [slim(e) for e in page["events"] or []]} if full else digest(page)
    more |= {"early": page["early"]} if page.get("early") else {}
    log(
        k="page",
        c=page["cursor"],
        w=micros(page["watermark"]),
        notices=page.get("notices") or [],
        gate=page["gate"],
        level=page.get("level", 1),
        **events,
        **more,
    )


def events_at(cursor: str, limit: int) -> str:
    return f"/v1/events?limit={limit}" + (cursor and "&cursor=" + cursor)


def reader(n: Node, number: str) -> None:
    """Pages from a random replica each time. Reader 0 keeps whole events, and the others a hash of each page."""
    log, cell, cursor = n.log("reader-" + number), Replicas(n, 4), ""
    log(k="start")
    limits = {"0": [50, 1000, 10000], "1": [1, 7, 100, 3000]}.get(number, [1000, 100000])
    while True:
        s, page, asked = cell.call(
            "GET", events_at(cursor, random.choice(limits)) + "&wait=500ms", compressed=number == "2"
        )
        if s == 200:
            record_page(log, page, number == "0", **asked)
            cursor = page["cursor"]
        else:
            log(k="err", s=s, err=page["error"], c=cursor, **asked)
        time.sleep({"0": 0.04, "1": 0.015}.get(number, 1.5 if s == 200 else 0.1))


def laggard(n: Node) -> None:
    """A registered reader that follows docs/integrating/readers.md, mostly --lag seconds late. It also probes what retention has left."""
    log, cell, width = n.log("laggard"), Replicas(n, 1, "laggard"), n.window * 10**6
    log(k="start", retain=n.retain)
    cursor, closed, passed = "", None, []

    def insist(method: str, path: str, body: object = None) -> tuple[Any, Record]:
        while True:
            s, reply, asked = cell.call(method, path, body)
            if s not in (NOT_SENT, NO_REPLY, 503):
                break
            time.sleep(0.05)
        if s != 200:
            log(k="refused", s=s, err=reply["error"], path=path, c=cursor, **asked)
        return reply if s == 200 else None, asked

    while True:
        time.sleep(0.15)
        page, asked = insist("GET", events_at(cursor, random.choice([1, 100, 300, 1500])))
        if not page:
            continue
        w, lag = micros(page["watermark"]), n.lag if (n.now() - n.origin) % (3 * n.lag) < 2.5 * n.lag else 0
        if cursor and w / 1e6 > n.now() - lag:
            log(k="peek", c=cursor, own=True, **digest(page), **asked)
        else:
            for start in range(closed or w, w - width + 1, width):
                m, when = insist("GET", "/v1/windows/" + rfc3339(start))
                if m:
                    log(k="manifest", m=m, **when)
            record_page(log, page, **asked)
            cursor, closed = page["cursor"], w // width * width
            passed.append(cursor)
            if insist("PUT", f"/v1/readers/laggard?level={LEVEL}", {"cursor": cursor})[0]:
                log(k="registered", c=cursor)
        old = random.choice(["", random.choice(passed[-400:])])
        s, page, asked = cell.call("GET", events_at(old, 5))
        if s == 200 and old:
            log(k="peek", c=old, **digest(page), **asked)
        elif s == 200 and page["events"]:
            log(k="oldest", first=[page["events"][0][k] for k in ("host", "epoch", "seq")], held=cursor, **asked)
        elif s not in (200, NOT_SENT, NO_REPLY, 503):
            log(k="gone", c=old, held=cursor, err=page["error"], **asked)


def poller(n: Node) -> None:
    """For each replica: the watermark ten times a second, the status, two counters, and new and old manifests."""
    log = n.log("poller")
    state = {}

    def watermarks(addr: str) -> None:
        client = n.replica_client(addr, 2 + 3 * random.random())
        while True:
            t0 = n.now()
            s, r = client.call("GET", "/v1/watermark")
            if s == 200:
                w = state["w"] = micros(r["watermark"])
                state.setdefault("first", w)
                by = [
                    [h["host"], h["epoch"], micros(h["bound"]), h["reason"], bool(h.get("remedy")), h.get("cause")]
                    for h in r["held_by"] or []
                ]
                log(
                    k="wm",
                    t0=t0,
                    t1=n.now(),
                    a=addr,
                    w=w,
                    c=r["cursor"],
                    cc=micros(r["cell_clock"]),
                    by=by[:1] + [h for h in by[1:] if h[3] != "healthy"],
                    troubles=[x["cause"] for x in r.get("troubles", [])],
                )
            else:
                log(k="err", t0=t0, t1=n.now(), a=addr, s=s, err=r["error"])
            time.sleep(0.1)

    def statuses(addr: str) -> None:
        client, last = n.replica_client(addr, 1), None
        while True:
            s, r = client.call("GET", "/v1/status")
            now = (
                {k: r.get(k) for k in ("role", "term", "leader", "detail", "silent", "replicas", "spares")}
                if s == 200
                else {"role": "down"}
            )
            if now != last:
                log(k="status", t=n.now(), a=addr, **now)
            last = now
            time.sleep(0.2)

    def manifests(addr: str) -> None:
        client, width = n.replica_client(addr, 2), n.window * 10**6
        while True:
            time.sleep(0.25)
            if "first" in state:
                hi = state["w"] // width
                start = width * (
                    hi - random.randrange(3)
                    if random.random() < 0.6
                    else random.randint(min(hi, state["first"] // width), hi)
                )
                t0 = n.now()
                s, r = client.call("GET", "/v1/windows/" + rfc3339(start) + "?resealed=true")
                if s == 200:
                    log(k="manifest", t0=t0, t1=n.now(), a=addr, m=r)

    def counters(addr: str) -> None:
        client = n.replica_client(addr, 2)
        while True:
            time.sleep(2)
            s, text = client.call("GET", "/metrics")
            if s == 200:
                found = re.findall(r"^plimsoll_store_(relayed_messages)_total (\S+)", text, re.M)
                log(k="counters", t=n.now(), a=addr, **{name: int(float(value)) for name, value in found})

    for addr in n.stores:
        for f in (watermarks, statuses, manifests, counters):
            threading.Thread(target=f, args=(addr,)).start()
