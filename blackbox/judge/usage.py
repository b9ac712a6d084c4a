"""`GET /v1/usage`: the closed part equals the final bills, and the open part is what had really run."""

import collections

from blackbox import truth
from blackbox.connection import NO_REPLY, NOT_SENT
from blackbox.judge.check import Check
from blackbox.judge.lines import amounts, differences
from blackbox.records import Record, clock, key, micros, rfc3339
from blackbox.truth import Line

MARGIN = 0.1  # an event that a reader had this many seconds before as_of must be included


def total(printed: list[Record], by_line: bool) -> dict[tuple[Line, str], int]:
    """The sum of some rows or lines, whatever their windows."""
    alike = [r | {"tenant": "", "window_start": rfc3339(0)} for r in printed]
    return {(dimensions, name): v for (_, _, _, dimensions, name), v in amounts(alike, by_line).items()}


def by_tenant(records: list[Record]) -> dict[str, list[Record]]:
    found = collections.defaultdict(list)
    for r in records:
        found[r["tenant"]].append(r)
    return found


def judge_closed(check: Check, r: Record, rows: list[Record], lines: list[Record]) -> None:
    reply, closed = r["reply"], r["reply"]["closed"]

    def in_range(printed: list[Record]) -> list[Record]:
        return [x for x in printed if rfc3339(r["start"]) <= x["window_start"] < reply.get("closed_through", "")]

    check.count["usage replies with closed rows"] += bool(in_range(rows))
    wrong = differences(total([closed], False), total(in_range(rows), False))
    wrong += differences(total(closed["lines"], True), total(in_range(lines), True))
    if wrong:
        check.bad["usage: closed differs from the bills"].append((clock(r["t0"]), r["a"], r["tenant"], wrong[:3]))
    for part in "closed", "open":
        windows = [w for w in reply.get("windows") or [] if w["closed"] == (part == "closed")]
        for pieces in windows, reply[part]["lines"]:
            if wrong := differences(total(pieces, False), total([reply[part]], False)):
                check.bad["usage: windows or lines do not add up"].append(
                    (clock(r["t0"]), r["tenant"], part, wrong[:3])
                )


def judge_so_far(check: Check, r: Record, facts: list[Record], read_at: dict[str, float]) -> None:
    """If the biller must have had exactly the tenant's events up to as_of, closed and open add up to what ran until then."""
    reply = r["reply"]
    as_of = micros(reply["as_of"])
    past = [f for f in facts if f["t"] <= r["t1"] * 1e6]
    if not past or any(f["t"] < r["start"] or read_at.get(f["id"], r["t1"]) > as_of / 1e6 - MARGIN for f in past):
        return
    running = [f for f in {f["sandbox"]: f for f in past}.values() if f["size"]]
    check.count["usage sums compared with what had run"] += 1
    check.count["usage of them with a running sandbox"] += bool(running)
    due: collections.Counter[tuple[Line, str]] = collections.Counter()
    until_then = past + [f | {"t": as_of, "used": {}} for f in running]
    for (_, dimensions, name), v in truth.usage_by_line([until_then], check.width)[r["tenant"]].items():
        due[dimensions, name] += v
    if wrong := differences(total(reply["closed"]["lines"] + reply["open"]["lines"], True), due):
        check.bad["usage: the sum is not what had run"].append(
            (clock(r["t0"]), r["a"], r["tenant"], reply["as_of"], reply.get("closed_through"), wrong[:3])
        )


def judge_usage(check: Check) -> None:
    rows, lines = (by_tenant(check.printed("biller-a", k)) for k in ("row", "line"))
    facts = by_tenant([f for c in check.cells for _, of_host in c.named("truth-") for f in of_host])
    read_at = {
        key(e): p["t1"] for c in check.cells for p in c.pages for e in p["ev"] if micros(e["time"]) < p["t1"] * 1e6
    }
    for r in check.gathered("usage"):
        if r["s"] == 200:
            check.count["usage replies from " + r["a"]] += 1
            judge_closed(check, r, rows[r["tenant"]], lines[r["tenant"]])
            if truth.kind(r["tenant"]) == "still" and r["reply"].get("as_of") and not r["reply"].get("silent_cells"):
                judge_so_far(check, r, facts[r["tenant"]], read_at)
        elif r["s"] not in (NOT_SENT, NO_REPLY, 503):
            check.bad["usage: a good request was refused"].append((clock(r["t0"]), r))
    if not check.count["usage of them with a running sandbox"]:
        check.bad["usage: no open sum was compared, so the run shows nothing"].append("")
