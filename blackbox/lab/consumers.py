"""Sets up the machine that follows and delivers the bills, and waits for it at the end."""

import json
import pathlib
import subprocess

from blackbox import truth
from blackbox.account import METERS, STRIPE_KEY, WEBHOOK_SECRET, customer
from blackbox.machine import Node
from blackbox.records import lines, micros


def write_settings(n: Node) -> None:
    tenants = [f"t{i}" for i in range(40)]
    tenants += [f"{kind}-{i}" for kind in [*truth.KINDS, truth.TRACKED] for i in range(int(n.truth * truth.BIRTHS / 3))]
    mapping = {
        "customers": {tenant: customer(tenant) for tenant in tenants},
        "meters": METERS,
        "unbilled": [{"amount": "values.*"}, {"amount": "sizes_us.*"}],
    }
    for name, text in {
        "stripe.yaml": json.dumps(mapping, indent=1),
        "stripe.key": STRIPE_KEY,
        "webhook.key": WEBHOOK_SECRET,
    }.items():
        path = pathlib.Path(n.data, name)
        path.touch(0o600)
        path.write_text(text)


def read_kafka(n: Node) -> None:
    """Records the topic's committed records, as kcat reads them."""
    command = ["kcat", "-C", "-b", n.address("kafka"), "-t", "bills", "-eqJ", "-X", "isolation.level=read_committed"]
    with open(n.records("kafka"), "w") as out:
        subprocess.run(command, stdout=out, check=True, timeout=60)


def has_reached(n: Node, consumer: str, time: str) -> bool:
    """Whether a consumer has been given a window that starts at or after that time."""
    if consumer == "kafka":
        read_kafka(n)
    records = lines(n.records(consumer))
    if consumer == "kafka":
        return any(not r["key"] and json.loads(r["payload"])["data"]["window_start"] >= time for r in records)
    if consumer == "stripe":
        return any(int(r["Form"]["timestamp"][0]) * 10**6 > micros(time) for r in records)
    if consumer == "webhook":
        markers = [e["data"] for r in records if r["s"] == 200 for e in r["events"] if e["type"] != "plimsoll.bill"]
        whole = {m["window_start"] for m in markers if not m["refused"]}
        return max(whole, default="") >= time and all(m["window_start"] in whole for m in markers)
    return any(w["window_start"] >= time for r in records for w in r.get("windows", ()))
