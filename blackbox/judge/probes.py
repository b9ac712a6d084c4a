"""The outcome that the manual gives for each probe."""

import collections
import itertools
from collections.abc import Callable

from blackbox.judge.cell import Cell
from blackbox.judge.check import Check
from blackbox.judge.events import place
from blackbox.judge.log import committed
from blackbox.limits import COMMIT, DETOUR, RESCUE_AFTER
from blackbox.records import PROBE_TENANT, Record, clock, micros

Rule = Callable[[Record], object]


def refused(status: int, code: str) -> Rule:
    return lambda r: (r["s"], r.get("code")) == (status, code) and not r.get("landed")


def exits(status: int, *reasons: str) -> Rule:
    """A refusal must give one of the reasons, since a command also exits 1 when its cell is down."""
    return lambda r: (
        r["rc"] == status and r.get("same", True) and any(x in r["said"] + r["out"] for x in reasons or [""])
    )


def saved_once(r: Record) -> bool:
    first, *repeats = (reply["saved"][0] for reply in r["replies"])
    return not first["duplicate"] and all(x == first | {"duplicate": True} for x in repeats) and len(r["landed"]) == 1


def mapped_once(r: Record) -> bool:
    return saved_once(r) and (r["landed"][0]["type"], r["landed"][0]["values"]) == ("reap", {"n": 7})


def ends_at_the_reboot(r: Record) -> bool:
    stop = r["landed"][1]
    return bool(r["alive"] - 1 <= place(stop) / 1e6 <= r["dead"] and stop.get("guessed"))


def held_by_the_old_epoch(r: Record) -> bool:
    (old, new), holder = r["epochs"], r["held_by"][0]
    stands = micros(r["watermark"]) / 1e6 <= r["dead"]
    return bool(new > old and stands and (holder["host"], holder["epoch"]) == (r["host"], old))


def trails_and_catches_up(r: Record) -> bool:
    """The watermark rises in steps, so one second's rise is allowed beyond the rate."""
    seen = r["watermarks"]
    return (
        all(w <= t1 - 1 for _, w, t1 in seen)
        and all(0 <= b[1] - a[1] <= 4 * (b[2] - a[0] + 1) for a, b in itertools.combinations(seen, 2))
        and micros(r["saved"][0]["time"]) / 1e6 >= seen[-1][1]
    )


def billed_whole(r: Record) -> bool:
    rows = r["rows"]
    return (sum(x["running_us"] for x in rows), sum(x["values"].get("n", 0) for x in rows)) == (r["ran"], 7)


def cut_off_and_renewed(r: Record) -> bool:
    waited = not r["held"]["events"] and r["held"]["watermark"] <= r["at"]
    landed = [e["time"] for e in r["events"]] == [r["at"]]
    return r["before"] == [200, 200] and 200 not in r["after"] and waited and landed


def rescued(may_ask: str, **left: str) -> Rule:
    states = dict.fromkeys(("h1", "h2", "h3", "h4"), "live") | left
    return lambda r: (
        r["running"] and r["states"] == states and all(h in may_ask and t >= RESCUE_AFTER for h, t in r["asked"])
    )


def lowest_of_the_cells(r: Record) -> bool:
    marks = [c["watermark"] for c in r["cells"] if c.get("watermark")]
    due = (0, min(marks)) if len(marks) == len(r["cells"]) else (1, None)
    return bool((r["rc"], r.get("watermark")) == due)


def lists_the_log(r: Record) -> bool:
    """Each epoch has its state by the notices, and a seq between those that had to have landed and that can have."""
    cell: Cell = r["cell"]
    listed = {(h["host"], h["epoch"]): h for h in r["hosts"]}
    asked = micros(r["before"]) / 1e6
    for p in {(x["host"], x["epoch"]) for x in cell.notices} | listed.keys():
        if p not in listed:
            if committed(cell, "enrolled", *p)[1] < asked:
                return False
            continue
        after, by = committed(cell, "retired", *p)
        states = {"live"} if not by or after > r["after"] else {"retired"} if by < asked else {"live", "retired"}
        due = max(
            (e["seq"] for e in cell.stream if (e["host"], e["epoch"]) == p and e["time"] < r["before"]), default=0
        )
        top, h = cell.top.get(p, 0), listed[p]
        if h["state"] not in states or not (top if h["state"] == "retired" else due) <= h["landed_seq"] <= top:
            return False
    return True


def is_gone(r: Record, code: str) -> bool:
    """A cell that was restored has only the archive's --retain of the log."""
    return r["code"] in [code] + ["cursor_expired"] * r["restored"]


def same_window(r: Record) -> bool:
    if r["s"] != 200:
        return is_gone(r, "resealed")
    return all(r[k] == r["was"][k] for k in ("sealed", "events", "moved", "digest", "losses"))


# For each lane: {case: (promise, rule)}
RULES: dict[str, dict[str, tuple[str, Rule]]] = {
    "inputs": {
        "a time within --max-late": ("H5", lambda r: [e["reported_time"] for e in r["landed"]] == [r["at"]]),
        "a time past --max-late": ("H5", refused(400, "invalid")),
        "a time within --grace": ("H9", lambda r: (r["saved"][0]["time"], r["saved"][0]["moved"]) == (r["at"], False)),
        "a CloudEvent, sent three times": ("H17", mapped_once),
        "a good file": ("H18", lambda r: exits(0, "saved: 300")(r) and len(r["landed"]) == 300),
        "a file with a mistake": ("H18", lambda r: exits(1, "line 300")(r) and not r["landed"]),
        "an invalid event": ("H19", refused(400, "invalid")),
        "an oversized event": ("H19", refused(413, "too_large")),
        "64-bit values": ("H19", lambda r: r["landed"][0]["values"] == {k: str(v) for k, v in r["values"].items()}),
        "another cell's cursor": ("S11", refused(400, "bad_cursor")),
        "no TLS off loopback": ("C1", exits(1, "--insecure")),
        "no TLS, with --insecure": ("C1", exits(0)),
        "a request beyond a role": ("C2", refused(403, "forbidden")),
        "another site's request": ("C5", refused(403, "forbidden")),
        "a bad URL with a password": ("C5", lambda r: r["rc"] and "s3cret" not in r["out"] + r["said"]),
        "wrong usage": ("M1", lambda r: r["rc"] == 2 and not r["out"]),
        "a command that fails": ("M1", exits(1)),
    },
    "leaving": {
        "appends with no store": ("H12", lambda r: [x["s"] for x in r["replies"]] == [200] * len(r["landed"])),
        "a stop after a reboot": ("H15", ends_at_the_reboot),
        "retiring a busy host": ("L2", exits(1, "--force")),
        "an append to a sealed journal": ("L2", refused(410, "sealed")),
        "sealing a live journal or its copy": ("L3", exits(1, "in use", "copy")),
        "adopting a live journal or its copy": ("L3", exits(1, "in use", "copy")),
        "losing a connected host": ("L4", exits(1, "connected")),
        "damage to a landed record": ("L10", lambda r: saved_once(r) and r["rcs"] == [0, 1, 1]),
        "an empty directory": ("L11", held_by_the_old_epoch),
        "many hosts, with no --yes": ("L12", lambda r: r["before"] == r["after"] and "--yes" in r["out"] + r["said"]),
        "many hosts, one unfit": ("L12", lambda r: r["before"] == r["after"] and exits(1, "nobody", "connected")(r)),
        "a host cut off from the leader": ("S10", lambda r: r["seconds"] < DETOUR + COMMIT),
        "the list of hosts": ("R9", lists_the_log),
        "the fleet's status": ("R9", lowest_of_the_cells),
    },
    "aside": {
        "a cell with no host": ("T6", trails_and_catches_up),
        "a rescuer with too many away": ("L13", rescued("")),
        "a rescuer": ("L13", rescued("h1 h2 h3", h1="retired")),
        "a rescuer with --declare-lost": ("L13", rescued("h2 h3", h1="retired", h3="lost")),
        "a database of other cells": ("B12", exits(1, "cell")),
        "adding a cell with events": ("B13", exits(1, "closed")),
        "a cell that is added and dropped": ("B13", billed_whole),
        "a sound archive": ("A3", exits(0)),
        "a spoiled archive": ("A3", exits(1)),
        "a database of version 99": ("U3", exits(1, "99")),
        "revoked and expired certificates": ("C3", cut_off_and_renewed),
        "another name, with no TLS": ("C5", refused(403, "forbidden")),
        "a request for another role or name": ("C4", lambda r: r["rc"] == 1 and not r["issued"]),
    },
    "authority": {
        "a certificate of a replaced CA": ("C8", lambda r: 200 not in r["answers"]),
        "a revoked leader": ("C3", lambda r: r["s"] != 200),
    },
    "visit": {"dropping a cell with a dead host": ("B13", lambda r: not r["dropped"])},
    "recover": {
        "an old cursor": ("A7", lambda r: r["was"] == r["now"] if r["s"] == 200 else is_gone(r, "cursor_diverged")),
        "an old window": ("A7", same_window),
        "recovering a cell that serves": ("A8", exits(1, "serv", "majority")),
        "recovering to a future time": ("A8", lambda r: r["rc"] and "future" in r["said"]),
    },
}


def judge_probes(check: Check) -> None:
    lanes = [*check.options["lanes"].split(","), check.options["scenario"]]
    rules = {case: rule for lane in lanes for case, rule in RULES.get(lane, {}).items()}
    untried = set(rules)
    for cell in check.cells:
        landed = collections.defaultdict(list)
        for e in (e for e in cell.stream if e["tenant"] == PROBE_TENANT):
            landed[e["sandbox"]].append(e)
        context = {"cell": cell, "restored": check.options["from_archive"]}
        for r in (r for r in cell.files["ops"] if r["k"] == "probe"):
            (promise, holds), seen = rules[r["case"]], r["seen"] | {"landed": landed[r["seen"].get("sandbox")]}
            untried.discard(r["case"])
            check.count["probes of " + promise] += 1
            try:
                kept = holds(seen | context)
            except LookupError:  # an error came in place of a result, or an event did not land
                kept = False
            if not kept:
                check.bad[f"probes: {promise} is broken by {r['case']}"].append((clock(r["t"]), seen))
    for case in sorted(untried):
        check.bad["probes: one was never made"].append(case)
