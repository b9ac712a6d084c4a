"""The last readings of a run, once the writers have stopped."""

from __future__ import annotations

import os
import time
from typing import Any

from blackbox.clients.archive import final_archive
from blackbox.clients.bills import final_bills
from blackbox.clients.readers import events_at, record_page
from blackbox.machine import Node, note
from blackbox.records import Record, lines, micros, rfc3339


def final_read(n: Node, addr: str, queries: list[Record]) -> None:
    """Reads again all that one replica must still have, stopping at the cursors that another replica's queries gave."""
    log, client, width = n.log(f"final-{n.stores.index(addr)}"), n.replica_client(addr, 20), n.window * 10**6
    cursor, since = "", queries[0]["w"]
    if n.retain:
        held = [r for r in lines(n.records("laggard")) if r["k"] == "page"][-1]
        cursor, since = held["c"], held["w"]
    log(k="start", c=cursor)

    def get(path: str) -> tuple[Any, Record]:
        began = n.now()
        for _ in range(50):
            t0 = n.now()
            s, r = client.call("GET", path)
            if s == 200:
                return r, {"t0": t0, "t1": n.now(), "a": addr}
            log(k="err", t0=t0, t1=n.now(), a=addr, s=s, err=r["error"], c=cursor, path=path)
            time.sleep(0.2)
        note(n, "stuck", t0=began, name=addr, goal="answer the last reading")
        os._exit(1)

    last = get("/v1/watermark")[0]
    for until in dict.fromkeys([q["c"] for q in queries if q["w"] > since] + [last["cursor"]]):
        while True:
            page, asked = get(events_at(cursor, 20000) + "&until=" + until)
            record_page(log, page, **asked, **({"until": until} if page.get("done") else {}))
            cursor = page["cursor"]
            if page.get("done"):
                break
    for start in range(since // width * width + (width if n.retain else 0), micros(last["watermark"]) - width, width):
        m, asked = get("/v1/windows/" + rfc3339(start) + "?resealed=true")
        log(k="manifest", m=m, **asked)
    log(k="end", a=addr, replicas=get("/v1/status")[0]["replicas"])


def final(n: Node) -> None:
    """After the writers have stopped: takes the bills, and reads again from each of the cell's present replicas."""
    if n.biller:
        final_bills(n)
    if n.archiver:
        final_archive(n)
    if not n.observer:
        return
    polls = list(lines(n.records("poller")))
    members = max((r for r in polls if r.get("role") == "leader"), key=lambda r: (r["term"], r["t"]))["replicas"]
    for addr, other in zip(members, members[1:] + members[:1]):
        if not os.fork():
            final_read(n, addr, [r for r in polls if r["k"] == "wm" and r["a"] == other])
            os._exit(0)
    for _ in members:
        os.wait()
