"""Joined hosts, trackers and relays. The other rules judge the events that take these paths,
so these rules mostly require that each path was taken."""

from blackbox.connection import NO_REPLY, NOT_SENT
from blackbox.judge.check import Check
from blackbox.limits import RENEWAL
from blackbox.records import clock


def counted(check: Check, counter: str) -> int:
    """The sum of a counter over every run of every replica, as far as the pollers saw it."""
    total = 0
    last: dict[str, int] = {}
    for r in check.gathered("poller"):
        if r["k"] == "counters":
            value, before = r.get(counter, 0), last.get(r["a"], 0)
            total += value - before if value >= before else value
            last[r["a"]] = value
    return total


def judge_counters(check: Check) -> None:
    total = check.count["relay relayed messages"] = counted(check, "relayed_messages")
    if check.options["relay"] and not total:
        check.bad["relay: there were none, so the run shows nothing"].append("")


def judge_joined(check: Check) -> None:
    ops = check.gathered("ops")
    reconnections = [r for r in ops if r["k"] == "reconnected"]
    for r in reconnections:
        check.count["joined reconnections"] += 1
        if [r["host"]] != r["hosts"] or not r["host"].startswith("web-"):
            check.bad["joined: a host has the wrong name"].append(r)
        if r["t"] - r["t0"] > RENEWAL:
            check.bad["joined: a host took too long to renew"].append((clock(r["t0"]), r["host"], r["t"] - r["t0"]))
    for away in (r for r in ops if r["k"] == "signer away"):
        for host in {r["hosts"][0] for r in reconnections}:
            for r in check.gathered("writer-" + host):
                if r["k"] == "rep" and away["t0"] + 10 < r["t0"] < away["t"]:
                    check.count["joined appends with no signer"] += 1
                    if r["s"] not in (200, 400, 409):  # the writers send invalid events, and takes with no grant
                        check.bad["joined: an append failed for lack of a signer"].append((host, r))


def judge_trackers(check: Check) -> None:
    for cell in check.cells:
        for name, calls in cell.named("tracker-"):
            for r in calls:
                check.count[f"trackers calls of {r['method']}"] += 1
                allowed = (200, NOT_SENT, NO_REPLY, 410, 500, 503, 507) + (404,) * (r["method"] == "POST")
                if r["s"] not in allowed:
                    check.bad["trackers: a good request was refused"].append((name, clock(r["t"]), r))


def judge_daemons(check: Check) -> None:
    for name, r in ((name, r) for cell in check.cells for name, records in cell.named("daemon-") for r in records):
        if r["k"] == "refused":
            check.bad["daemons: a good change was refused"].append((name, clock(r["t"]), r))
        elif r["k"] == "replayed":
            check.count["daemons histories that were " + ("whole" if r["whole"] else "partial")] += 1
            check.count["daemons confirmed changes given again"] += r["again"]
    if "daemon" in check.options["lanes"] and not check.count["daemons confirmed changes given again"]:
        check.bad["daemons: no history was replayed, so the run shows nothing"].append("")
