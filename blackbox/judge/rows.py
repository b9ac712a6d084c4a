"""Bills' rows equal the log, and all billers agree."""

from __future__ import annotations

import collections
from typing import Any

from blackbox.judge.check import Check
from blackbox.judge.events import place
from blackbox.records import Record, micros, rfc3339


def may_be_billed(check: Check, name: str, r: Record) -> bool:
    """Whether a recovered cell has an event of that sandbox that was moved out of that window, which ended before the recovery."""
    start, later = micros(r["for_window_start"]), micros(r["window_start"])
    return any(
        start + check.width < op["t"] * 1e6
        and start <= e["rt"] < start + check.width
        and later <= e["t"] < later + check.width
        for c, stream in zip(check.cells, check.streams_of(name))
        for op in c.files["ops"]
        if op["k"] == "recovered"
        for e in stream
        if "rt" in e and (e["tenant"], e["sandbox"]) == (r["tenant"], r["sandbox"])
    )


def has_late_stop(check: Check, r: Record) -> bool:
    """Every daemon here dates its stops and wakes. So a tenant may be listed only if one of its sandboxes had been
    missing for a lease when that window ended, and the stop that explains this came after the window."""
    end = micros(r["window_start"]) + check.width
    events = [e for c in check.cells for e in c.stream if e["tenant"] == r["tenant"]]
    leases = {e["sandbox"]: 1000 * int(e["values"]["lease_ms"]) for e in events if "lease_ms" in e.get("values", {})}
    notes = [e for e in events if e.get("note") == "missing" and "down" not in e and e["t"] < end]
    missed = [e for e in notes if place(e) + leases[e["sandbox"]] < end]
    late = [e for e in events if e["type"] in ("hibernate", "reap") and e["t"] >= end]
    return any(stop["sandbox"] == note["sandbox"] and place(stop) <= place(note) for note in missed for stop in late)


def judge_rows(check: Check) -> None:
    """A row's events and values come straight from the log. Its time must not depend on the biller, its flags or its faults."""

    def entry_for(e: Record) -> tuple[int, str, str]:
        return e["t"] // check.width * check.width, e["tenant"], e.get("sandbox", "")

    for name, got in check.rows.items():
        events_due = check.events_of(name)
        expected: dict[tuple[int, str], list[Any]] = collections.defaultdict(lambda: [0, collections.Counter()])
        for e in events_due:
            row = expected[e["t"] // check.width * check.width, e["tenant"]]
            row[0] += 1
            row[1].update(
                {k: int(v) for k, v in e.get("values", {}).items() if k not in ("vcpu_milli", "memory_mib", "lease_ms")}
            )
        for at in sorted(got.keys() | {k for k in expected if k[0] < check.ends[name]}):
            check.count["rows recomputed"] += 1
            row, (events, values) = got.get(at, [0, {}]), expected.get(at, [0, {}])
            if row[0] != events or {k: v for k, v in row[-1].items() if v} != {k: v for k, v in values.items() if v}:
                check.bad["rows: events or values differ from the log"].append(
                    (name, rfc3339(at[0]), at[1], row, events, dict(values))
                )
        for r in check.printed(name, "maybe_billed"):
            check.count["rows listed as maybe_billed"] += 1
            if not may_be_billed(check, name, r):
                check.bad["rows: maybe_billed with no such event"].append((name, r))
        listed = {(micros(r["window_start"]), r["tenant"], r["sandbox"]) for r in check.printed(name, "guessed")}
        for entry in listed - {entry_for(e) for e in events_due if e.get("guessed")}:
            check.bad["rows: guessed with no such event"].append((name, entry))
        for e in (
            e
            for e in events_due
            if e.get("guessed") and e["t"] < check.ends[name] and entry_for(e) not in listed
        ):
            check.bad["rows: a guessed event is not listed on the bill"].append((name, e))
        for r in check.printed(name, "unresolved"):
            if r["reason"] == "forgotten" and check.options["history"]:  # forgetting.py judges those
                continue
            may_lack_history = check.cells[0].files["laggard"] or any(c.inexact for c in check.cells)
            (check.notes if may_lack_history else check.bad)["rows: unresolved, " + r["reason"]].append((name, r))
        for r in check.printed(name, "unwatched"):
            check.count["rows listed as unwatched"] += 1
            if not has_late_stop(check, r):
                check.bad["rows: unwatched, though every stop came in time"].append((name, r))
    names = sorted(check.rows)
    doubted = check.doubted = {r["tenant"] for name in names for r in check.printed(name, "unresolved")}
    for a, b in check.must_agree(names):
        for at in sorted(check.rows[a].keys() | check.rows[b].keys()):
            if at[0] < min(check.ends[a], check.ends[b]) and at[1] not in doubted:
                check.count["rows compared between billers"] += 1
                if check.rows[a].get(at) != check.rows[b].get(at):
                    check.bad["rows: two billers differ"].append(
                        (rfc3339(at[0]), at[1], a, check.rows[a].get(at), b, check.rows[b].get(at))
                    )
