"""`tally --history`. It may change only the rows of a tenant that it lists, and that had something to forget."""

import collections

from blackbox.judge.check import Check
from blackbox.judge.events import place
from blackbox.records import Record, micros


def reaches_back(events: list[Record], horizon: int) -> bool:
    """Whether the name was reaped before the horizon, or a later event is placed before it."""
    return any(place(e) < horizon and (e["type"] == "reap" or e["t"] >= horizon) for e in events)


def is_accounted_for(events: list[Record]) -> bool:
    """Whether it was claimed, and stayed on one host in one boot. Another host's events may be of a forgotten life."""
    first = [e["type"] for e in sorted(events, key=place)[:1]]
    return first in ([], ["claim"]) and len({(e["cell"], e["host"], e.get("boot")) for e in events}) <= 1


def judge_forgetting(check: Check) -> None:
    history = check.options["history"] * 10**6
    if not history:
        return
    sandboxes = collections.defaultdict(list)
    for cell, e in ((c.number, e) for c in check.cells for e in c.stream if e["type"] != "usage"):
        sandboxes[e["tenant"], e["sandbox"]].append(e | {"cell": cell})
    affected = set()  # the tenants with a listed sandbox of which something can in fact have been forgotten
    for name in check.billers:
        for r in (r for r in check.printed(name, "unresolved") if r["reason"] == "forgotten"):
            check.count["history entries listed as forgotten"] += 1
            end = micros(r["window_start"]) + check.width
            events = [e for e in sandboxes[r["tenant"], r["sandbox"]] if e["t"] < end]
            if name == "biller-a" and reaches_back(events, end - history):
                affected.add(r["tenant"])
            elif name != "biller-a" or is_accounted_for(events):
                check.bad["history: a sandbox is listed needlessly"].append((name, r))
    ours, theirs = check.rows["biller-a"], check.rows["biller-b"]
    for at in sorted(ours.keys() | theirs.keys()):
        if at[0] < min(check.ends.values()) and at[1] not in affected and ours.get(at) != theirs.get(at):
            check.bad["history: a row differs from that with no --history"].append((at, ours.get(at), theirs.get(at)))
    refusals = sum("forg" in r["said"] for r in check.printed("biller-a", "unexplained"))
    check.count["history refusals to explain forgotten time"] = refusals
    if not refusals:
        check.bad["history: nothing was forgotten, so the run shows nothing"].append("")
