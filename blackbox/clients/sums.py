"""Asks for the totals of periods while their windows close: by `bills --sum`, and by `GET /v1/usage?by=day`."""

import contextlib
import random
import subprocess
import time
import urllib.parse

from blackbox.clients.bills import bills
from blackbox.clients.stream import billers
from blackbox.machine import Node
from blackbox.records import rfc3339


def sums(n: Node) -> None:
    log, width = n.log("sums-" + n.biller), n.window * 10**6
    while True:
        time.sleep(0.5)
        end = (int(n.now()) // n.window - random.choice([0, 0, 1, 5])) * width
        start, tenant = end - random.choice([1, 3, 20]) * width, random.choice(["t0", "t1", "still-3"])
        flags = [flag for flag in ("--lines", "--as-used", "--tenant=" + tenant) if random.random() < 0.5]
        with contextlib.suppress(subprocess.SubprocessError):
            closed = bills(n, "--windows", "--from", rfc3339(start))
            printed = bills(n, "--sum", "--from", rfc3339(start), "--to", rfc3339(end), *flags)
            seen = closed[-1]["window_end"] if closed else rfc3339(start)
            log(k="sum", t=n.now(), start=start, end=end, flags=flags, seen=seen, printed=printed)
        if n.serves_bills:
            # This zone's midnight is the whole hour that is nearest, so a run that spans one has two days.
            zone = f"Etc/GMT{(round(n.now() / 3600) + 12) % 24 - 12:+}"
            query = {"tenant": tenant, "from": rfc3339(start), "to": rfc3339(end), "by": "day", "tz": zone}
            s, reply = random.choice(billers(n))[1].call("GET", "/v1/usage?" + urllib.parse.urlencode(query))
            log(k="days", t=n.now(), start=start, end=end, s=s, reply=reply)
