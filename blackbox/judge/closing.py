"""P7 for bills: each window closes once, and never changes."""

from __future__ import annotations

import collections
import math
from operator import itemgetter

from blackbox.judge.check import Check
from blackbox.judge.cutoff import compare_cut_windows, complete_through
from blackbox.judge.events import AMOUNTS
from blackbox.judge.log import compare_window
from blackbox.records import Record, clock, micros, page_hash, rfc3339, row_print


def lasting(printed: Record) -> Record:
    """The fields of a row or window that stay the same if it is closed again."""
    return {k: v for k, v in printed.items() if k not in ("closed_at", "commit_number")}


def judge_closing(check: Check, name: str, windows: list[Record], rows: list[Record]) -> None:
    starts = [micros(w["window_start"]) for w in windows]
    end = check.ends[name] = starts[-1] + check.width
    if starts != list(range(starts[0], end, check.width)) or starts[0] > min(
        e["t"] for c in check.cells for e in c.stream
    ):
        check.bad["P7 a window was closed twice or skipped"].append(name)
    if end < check.last_time * 1e6:
        check.bad["progress: the biller did not reach the last append"].append((name, rfc3339(end)))
    check.count["P7 windows closed"] += len(windows)
    if name in check.streams:
        compare_cut_windows(check, name)
    else:
        for start, w in zip(starts, windows):
            compare_window(check.bad, "closed window", w, start, check.cells)
    got, prints = check.rows.setdefault(name, {}), collections.defaultdict(list)
    for r in rows:
        at = micros(r["window_start"]), r["tenant"]
        if "sizes_us" not in r:
            check.bad["level: a row has no sizes_us"].append(r)
        if at in got:
            check.bad["P7 a row was billed twice"].append(r)
        got[at] = [int(r[k]) for k in ("events", *AMOUNTS)] + [{k: int(v) for k, v in (r.get("values") or {}).items()}]
        prints[r["window_start"]].append(row_print(r))
    judge_following(check, name, end, {(micros(r["window_start"]), r["tenant"]): row_print(r) for r in rows})
    final = {w["window_start"]: w for w in windows}
    for r in (r for r in check.gathered("billwatch-" + name) if r["k"] == "closed"):
        s = r["w"]["window_start"]
        if micros(s) < end:
            check.count["P7 closed windows seen early and compared with the end"] += 1
            said = r["w"]
            if check.may_close_again(name, micros(s), micros(said["closed_at"]) / 1e6):
                said = lasting(said)
            if not said.items() <= final.get(s, {}).items() or r["h"] != page_hash(sorted(prints[s])):
                check.bad["P7 a closed bill changed"].append((name, r, final.get(s)))
        for i, c in enumerate(check.cells):
            visits = [v for v in c.files["ops"] if v["k"] == "billed" and name == "biller-a"]
            if any(not v["t0"] < micros(s) / 1e6 < v["t"] for v in visits):
                continue
            proven = complete_through(r["w"]) if name in check.streams else micros(s) + check.width
            if any(q["t0"] > r["t"] and q["w"] < proven for q in c.queries):
                check.bad["P7 closed before every cell had sealed it"].append((name, f"cell {i}", s, clock(r["t"])))
    closed: dict[int, float] = {}  # when each window was last logged as closed
    for r in sorted(check.gathered("closers-" + name), key=itemgetter("t")):
        for start in range(micros(r["from"]), micros(r["to"]), check.width):
            check.count[f"P7 windows that {name}'s {r['by']} logged as closed"] += 1
            if start in closed and not check.may_close_again(name, start, closed[start]):
                check.bad["P7 a window was logged as closed twice"].append((name, r))
            closed[start] = r["t"]
    for r in check.gathered("ops"):
        if r["k"] == "frozen" and r["biller"] == name:
            check.count["progress billers frozen in a commit"] += 1
            check.count["progress windows closed past a frozen biller"] += sum(
                r["t0"] + 1 < micros(w["closed_at"]) / 1e6 < r["t"] for w in windows
            )
            if not r["session_ended"]:
                check.bad["progress: a frozen biller kept its locks"].append(clock(r["t0"]))


def repeats_after(check: Check, name: str, last: Record, reading: Record) -> float:
    """A reading by commit may repeat only rows of windows that start after this time.

    A failover must have lost a window of the last reading. The follower's number then tells only how many windows
    were not yet whole at its commit, rounded up to less than four times as many."""
    failover = min((t for t in check.failovers if name == "biller-a" and last["t0"] < t < reading["t"]), default=math.inf)
    lost_from = min((start for start, t in check.closed_at.items() if t > failover), default=math.inf)
    if all(start < lost_from for start, _, _ in last["rows"]):
        return math.inf
    not_whole: float = last["t"] * 1e6 - lost_from
    return lost_from - 3 * not_whole


def judge_following(check: Check, name: str, end: int, final: dict[tuple[int, str], int]) -> None:
    """What was read of a database during the run, by commit and by tenant, against its rows at the end."""
    seen: set[tuple[int, str]] = set()
    by_tenant = collections.defaultdict(list)
    last: Record = {"t0": 0, "rows": []}  # the last reading by commit
    for (start, tenant), h in final.items():
        by_tenant[tenant].append((start, h))
    for r in check.gathered("billwatch-" + name):
        if r["k"] == "followed":
            excused_after, last = repeats_after(check, name, last, r), r
            in_this: set[tuple[int, str]] = set()
            for start, tenant, h in r["rows"]:
                check.count["P7 rows followed by commit"] += 1
                check.count["P10 rows closed while their window was unsealed"] += any(
                    c.published(r["t"] + 0.5) < start + check.width for c in check.cells
                )
                repeated = (start, tenant) in (in_this if start > excused_after else seen)
                if repeated or start < end and final.get((start, tenant)) != h:
                    check.bad["P7 a followed row changed, or came twice"].append((name, rfc3339(start), tenant))
                seen.add((start, tenant))
                in_this.add((start, tenant))
        elif r["k"] == "tenant" and r["to"] <= end:
            check.count["P7 tenants' bills taken with --to"] += 1
            if r["prints"] != sorted(h for start, h in by_tenant[r["tenant"]] if start < r["to"]):
                check.bad["P7 a tenant's bill changed"].append((name, r["tenant"], rfc3339(r["to"])))
    # A reading by commit follows a list of windows, so it must have reached the last window of that list.
    watched = check.gathered("billwatch-" + name)
    due_before = max([check.last_time * 1e6] + [micros(r["whole"]) for r in watched if r.get("whole")])
    if watched and (missed := [k for k in final.keys() - seen if k[0] < due_before]):
        check.bad["P7 following by commit missed rows"].append((name, len(missed), sorted(missed)[:3]))
