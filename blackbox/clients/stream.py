"""Follows the bills by `GET /v1/bills` and by `plimsoll bills --follow`, and asks for tenants' usage so far."""

import json
import random
import signal
import subprocess
import sys
import time
import urllib.parse

from blackbox import truth
from blackbox.connection import Client
from blackbox.machine import Node
from blackbox.records import Record, rfc3339


def billers(n: Node) -> list[tuple[str, Client]]:
    return [(name, n.tls_client(n.address(name), 3)) for name in ("tally", "rival")]


def stream(n: Node) -> None:
    """Asks the biller or its standby at random for each page."""
    log, clients, cursor = n.log("stream"), billers(n), ""
    while True:
        name, client = random.choice(clients)
        limit, t0 = random.choice([1, 30, 10000]), n.now()
        s, page = client.call("GET", f"/v1/bills?wait=1s&limit={limit}" + (cursor and "&cursor=" + cursor))
        if s == 200:
            log(
                k="page",
                t0=t0,
                t1=n.now(),
                a=name,
                limit=limit,
                rows=page["rows"],
                windows=page["windows"],
                behind=page.get("behind"),
            )
            cursor = page["cursor"]
        else:
            log(k="err", t0=t0, a=name, s=s, err=page["error"])
            time.sleep(0.1)


def follow(n: Node) -> None:
    """Kills the command at a random line, and goes on from the last cursor that it printed."""
    log, cursor = n.log("follow"), "start"
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    while True:
        t0, lines_left = n.now(), random.randrange(500, 4000)
        page: dict[str, list[Record]] = {"row": [], "window": []}
        command = [n.bin, "bills", "--db=" + n.db, "--follow", "--cursor=" + cursor]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True) as p:
            try:
                for printed in map(json.loads, p.stdout or ()):
                    if printed["type"] == "cursor":
                        log(k="page", t0=t0, t1=n.now(), rows=page["row"], windows=page["window"])
                        cursor, page = printed["cursor"], {"row": [], "window": []}
                    else:
                        page[printed.pop("type")].append(printed)
                    lines_left -= 1
                    if lines_left < 0 and not command[-1].endswith(cursor):
                        break
                else:
                    log(
                        k="ended",
                        t0=t0,
                        t1=n.now(),
                        said=p.communicate()[1][-400:],
                        printed=not command[-1].endswith(cursor),
                    )
                    time.sleep(0.5)
            finally:
                p.kill()


def usage(n: Node) -> None:
    """Asks about unruly tenants, and about tenants of truth.py that began lately."""
    log, clients, width = n.log("usage"), billers(n), n.window * 10**6
    while True:
        time.sleep(0.03)
        name, client = random.choice(clients)
        t0 = n.now()
        number = int(max(0, t0 - n.origin - random.uniform(0, 15)) * truth.BIRTHS / 3)
        tenant = random.choice(
            [f"t{random.randrange(40)}", f"still-{number}", f"{random.choice(list(truth.KINDS))}-{number}"]
        )
        start = int(random.choice([n.origin, n.origin, max(n.origin, t0 - 10)]) * 1e6) // width * width
        s, reply = client.call(
            "GET", "/v1/usage?" + urllib.parse.urlencode({"tenant": tenant, "from": rfc3339(start), "by": "window"})
        )
        log(k="usage", t0=t0, t1=n.now(), a=name, tenant=tenant, start=start, s=s, reply=reply)
