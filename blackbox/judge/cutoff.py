"""What a biller that closes at the cutoff says of each window, and which events that gives the window."""

from __future__ import annotations

import collections
import itertools

from blackbox.judge.cell import Cell
from blackbox.judge.check import Check
from blackbox.judge.events import M, place, term
from blackbox.records import Record, micros, rfc3339

BILLERS = {"pg": "biller-a", "lite": "biller-b"}  # by their machines
Landed = tuple[int, Record]  # an event, with its offset in its cell's log


def at_cutoff(check: Check) -> list[str]:
    return [name for machine, name in BILLERS.items() if machine in check.options.get("cutoff", "").split(",")]


def passed_in(window: Record, cell: Cell) -> dict[tuple[str, int], Record]:
    return {(p["host"], p["epoch"]): p for p in window.get("passed") or () if p["cell"] == f"cell-{cell.number}"}


def complete_through(window: Record) -> int:
    return micros(window.get("complete_through", window["window_end"]))


def choices(window: Record, cell: Cell, owed: list[Landed], known: set[tuple[str, int]]) -> list[list[Landed]]:
    """Each set of a cell's owed events that the window may have, largest first.

    It lacks a passed host's events after `landed_seq`. From some point in the log on, it may also lack those of epochs that
    enrolled after its close. `known` has the epochs that cannot have done so."""
    passed = passed_in(window, cell)
    left = [(i, e) for i, e in owed if e["seq"] <= passed.get((e["host"], e["epoch"]), {"landed_seq": e["seq"]})["landed_seq"]]
    firsts: dict[tuple[str, int], int] = {}
    for i, e in left:
        firsts.setdefault((e["host"], e["epoch"]), i)
    new = [p for p in firsts if passed and p not in known and p not in passed]
    return [[(i, e) for i, e in left if (e["host"], e["epoch"]) not in new[n:]] for n in range(len(new), -1, -1)]


def place_events(check: Check, name: str) -> None:
    """Works out the window in which each event is due. A late event is then recorded as if it had been moved there."""
    windows = check.printed(name, "window")
    if name not in at_cutoff(check) or not any(w.get("passed") for w in windows):
        return
    streams = check.streams[name] = [list(c.stream) for c in check.cells]
    arriving: list[dict[int, list[Landed]]] = [collections.defaultdict(list) for _ in check.cells]
    for c in check.cells:
        for i, e in enumerate(c.stream):
            arriving[c.number][e["t"] // check.width * check.width].append((i, e))
    owed: list[list[Landed]] = [[] for _ in check.cells]
    known: list[set[tuple[str, int]]] = [set() for _ in check.cells]
    counts: dict[int, collections.Counter[str]] = collections.defaultdict(collections.Counter)
    for r in check.printed(name, "row"):
        counts[micros(r["window_start"])][r["tenant"]] += int(r["events"])
    for w in windows:
        start = micros(w["window_start"])
        owed = [sorted(was + new[start], key=lambda x: x[0]) for was, new in zip(owed, arriving)]
        ways = list(itertools.product(*(choices(w, c, owed[c.number], known[c.number]) for c in check.cells)))
        fits = (way for way in ways if collections.Counter(e["tenant"] for part in way for _, e in part) == counts[start])
        for c, taken in zip(check.cells, next(fits, ways[0])):
            offsets = {i for i, _ in taken}
            owed[c.number] = [(i, e) for i, e in owed[c.number] if i not in offsets]
            known[c.number] |= {(e["host"], e["epoch"]) for _, e in taken} | passed_in(w, c).keys()
            for i, e in taken:
                if e["t"] < start:
                    check.count["cutoff events billed in a later window"] += 1
                    streams[c.number][i] = e | {"t": start, "rt": place(e), "clock_fault": False, "late": e}
            judge_owed(check, name, w, c, owed[c.number])
    for c in check.cells:
        for i, e in owed[c.number]:
            check.bad["cutoff: an event is still owed after the last window"].append((name, e))


def judge_owed(check: Check, name: str, w: Record, cell: Cell, owed: list[Landed]) -> None:
    passed, complete = passed_in(w, cell), complete_through(w)
    for _, e in owed:
        p = passed.get((e["host"], e["epoch"]))
        check.count["cutoff events of a new epoch that a window lacks"] += not p
        if e["t"] < complete:
            check.bad["cutoff: a window lacks an event from before its complete_through"].append((name, w, e))
        if p and e["t"] < micros(p["bound"]):
            check.bad["cutoff: a passed host has an event from before its bound"].append((name, p, e))


def compare_cut_windows(check: Check, name: str) -> None:
    """Like log.compare_window. A digest covers the time at which each event is due, so one with late events cannot be checked."""
    windows, due = check.printed(name, "window"), collections.defaultdict(list)
    for c, stream in zip(check.cells, check.streams[name]):
        for e in stream:
            due[e["t"] // check.width * check.width].append((c, e))
    for w in windows:
        events = due[micros(w["window_start"])]
        moved = sum("rt" in e.get("late", e) for _, e in events)
        digest = sum(term(c.keys[e["host"], e["epoch"]], e["seq"], e["t"]) for c, e in events) % M
        has_late = any("late" in e for _, e in events)
        if (w["events"], w["moved"]) != (len(events), moved) or not has_late and int(w["digest"], 16) != digest:
            check.bad["P7 a closed window differs from the events that are due"].append((name, w, len(events), moved))
    for c in check.cells:
        for field, found in ("losses", c.losses.values()), ("drops", c.drops):
            for x in found:
                judge_listing(check, name, c, field, x)


def judge_listing(check: Check, name: str, cell: Cell, field: str, x: Record) -> None:
    """Each window that a loss or drop touches lists it, or passes its host. The first one after those that pass it lists it."""
    producer, waiting = (x["host"], x["epoch"]), False
    for w in check.printed(name, "window"):
        touches = micros(x["from"]) < micros(w["window_end"]) and micros(w["window_start"]) < micros(x["to"])
        listed = any((y["host"], y["epoch"], y["from"]) == (*producer, x["from"]) for y in w.get(field) or ())
        passes = producer in passed_in(w, cell)
        if (touches or waiting) and not listed and not passes:
            check.bad[f"cutoff: a window lacks one of its {field}"].append((name, w["window_start"], x))
        check.count[f"cutoff {field} listed after their windows had closed"] += waiting and listed
        waiting = (touches or waiting) and passes and not listed


def is_excused(check: Check, cell: Cell, p: Record, end: int) -> bool:
    """Whether something was being done to a passed host, from a second before its bound to 3 s after the window's end."""
    t0, t1 = micros(p["bound"]) / 1e6 - 1, end / 1e6 + 3
    machine = f"c{cell.number}{p['host']}"
    struck = any(machine in str(r["target"]) and r["t0"] <= t1 and t0 <= r["t"] for r in cell.faults)
    return struck or any(r["t0"] <= t1 and t0 <= r["t"] for r in cell.ops(p["host"], "away"))


def judge_markers(check: Check, name: str) -> None:
    windows, before = check.printed(name, "window"), 0
    for w in windows:
        end, complete = micros(w["window_end"]), complete_through(w)
        bounds = [micros(p["bound"]) for p in w.get("passed") or ()]
        if not before <= complete <= end or complete % check.width:
            check.bad["cutoff: complete_through fell, or is no closed window's end"].append((name, w, rfc3339(before)))
        if bounds != sorted(bounds) or any(not complete <= bound < end for bound in bounds):
            check.bad["cutoff: a passed host's bound is out of order, or out of range"].append((name, w))
        if complete < end and not bounds:
            check.bad["cutoff: a window is incomplete, and names no host"].append((name, w))
        before = complete
        check.count["cutoff windows that passed a host"] += bool(bounds)
        for c in check.cells:
            for p in passed_in(w, c).values():
                if not is_excused(check, c, p, end):
                    check.bad["cutoff: a healthy host was passed"].append((name, w["window_end"], p))
    if before < check.last_time * 1e6:
        check.bad["cutoff: the bills were never proven"].append((name, rfc3339(before)))


def judge_totals_against_waiting(check: Check) -> None:
    """At each complete window, every line of a tenant adds up to what a biller that waited has."""
    for name, waiter in itertools.product(check.streams, check.billers.keys() - check.streams.keys()):
        differences: dict[int, collections.Counter[tuple[str, ...]]] = collections.defaultdict(collections.Counter)
        for who, sign in (name, 1), (waiter, -1):
            for (tenant, start, _, line, amount), v in check.lines[who].items():
                differences[start][tenant, str(line), amount] += sign * v * (tenant not in check.doubted)
        total: collections.Counter[tuple[str, ...]] = collections.Counter()
        for w in check.printed(name, "window"):
            total.update(differences[micros(w["window_start"])])
            if complete_through(w) == micros(w["window_end"]) <= check.ends[waiter]:
                check.count["cutoff complete windows compared with waiting"] += 1
                if wrong := [(k, v) for k, v in total.items() if v]:
                    check.bad["cutoff: totals differ from waiting"].append((name, waiter, w["window_end"], wrong[:3]))


def judge_same_cuts(check: Check) -> None:
    """Billers whose flags and cells never change pass the same hosts, so their rows must agree too."""
    if {"biller", "visit"} & set(check.options["lanes"].split(",")):
        return
    for a, b in itertools.pairwise(at_cutoff(check)):
        others = {w["window_start"]: w for w in check.printed(b, "window")}
        for w in check.printed(a, "window"):
            if other := others.get(w["window_start"]):
                check.count["cutoff windows compared between billers"] += 1
                if (w.get("passed"), complete_through(w)) != (other.get("passed"), complete_through(other)):
                    check.bad["cutoff: two billers pass different hosts"].append((a, w, b, other))


def judge_cutoff(check: Check) -> None:
    if not at_cutoff(check):
        return
    if not check.streams:
        check.bad["cutoff: no window passed a host"].append(check.options["cutoff"])
    for name in check.streams:
        judge_markers(check, name)
    judge_same_cuts(check)
    if check.lines:
        judge_totals_against_waiting(check)
