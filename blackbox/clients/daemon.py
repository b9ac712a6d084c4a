"""A daemon on the Python client's tracker. Its sandboxes run on while it is dead, and it then follows
"After a crash" in docs/integrating/daemons.md."""

import collections
import datetime
import random
import sys
import time

from blackbox import truth
from blackbox.build import REPOSITORY
from blackbox.clients.tracker import plan
from blackbox.machine import Node
from blackbox.records import Record, lines

sys.path.insert(0, str(REPOSITORY / "clients/python"))
from plimsoll import Agent, Change, Error, Name, Size, Tracker  # noqa: E402

LEASE = datetime.timedelta(seconds=3)  # shorter than many outages, so only the history makes the bills exact


def made(fact: Record, change: Record) -> Change:
    return Change(
        Name(change["tenant"], change["sandbox"]),
        change["step"],
        datetime.datetime.fromtimestamp(0, datetime.UTC) + datetime.timedelta(microseconds=fact["t"]),
        Size(change.get("vcpu_milli", 0), change.get("memory_mib", 0)),
        change.get("meters", {}),
        sizes=change.get("sizes"),
        dimensions=change.get("dimensions"),
        id=change.get("id", ""),
    )


def history(happened: list[Change], confirmed: int, whole: bool) -> list[Change]:
    """Each sandbox's changes since the take of its oldest run that is going on or unconfirmed.

    Unless it is whole, it leaves out the sandboxes with nothing unconfirmed, which only the list of running sandboxes then names."""
    runs: dict[Name, list[Change]] = collections.defaultdict(list)
    for i, change in enumerate(happened):
        runs[change.name].append(change)
        if change.stops and i < confirmed:
            del runs[change.name]
    unconfirmed = {change.name for change in happened[confirmed:]}
    return [change for name, run in runs.items() if whole or name in unconfirmed for change in run]


def daemon(n: Node, host: str) -> None:
    log, did = n.log("daemon-" + host), n.log(f"truth-{truth.TRACKED}-{host}")
    steps = plan(n, host)
    noted = sum(1 for _ in lines(n.records(f"truth-{truth.TRACKED}-{host}")))
    confirmed = max((r["through"] for r in lines(n.records("daemon-" + host)) if "through" in r), default=0)
    facts = collections.defaultdict(list)
    for fact, _ in steps:
        facts[fact["sandbox"]].append(fact)

    def alive(name: Name) -> bool:
        return any([f["size"] for f in facts.get(name.sandbox, ()) if f["t"] <= n.now() * 1e6][-1:])

    def happened() -> int:
        nonlocal noted
        while noted < len(steps) and steps[noted][0]["t"] <= n.now() * 1e6:
            did(**steps[noted][0])
            noted += 1
        return noted

    whole = random.random() < 0.5
    so_far = [made(*step) for step in steps[: happened()]]
    given, last = history(so_far, confirmed, whole), {c.name: c for c in so_far if c.step != "meter"}
    running = [name for name, change in last.items() if not change.stops]
    tracker = Tracker(Agent(n.path(host + ".sock")), given, running=running, lease=LEASE, alive=alive, timeout=None)
    log(k="replayed", t=n.now(), whole=whole, again=len(given) - (noted - confirmed), through=noted)
    for i in range(noted, len(steps)):
        while happened() <= i:
            time.sleep(0.02)
        try:
            for _ in range(random.choice([1, 1, 1, 2])):
                tracker.record(made(*steps[i]))
        except Error as error:
            log(k="refused", t=n.now(), change=steps[i][1], code=error.code, said=str(error))
        if random.random() < 0.3:  # so that a crash finds changes that are saved, and not known to be
            log(k="saved", through=i + 1)
    while True:
        time.sleep(60)
