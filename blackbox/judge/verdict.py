"""Runs every rule on the records of a run, and prints a line for each promise."""

from __future__ import annotations

import collections
import glob
import os
from collections.abc import Collection

from blackbox.judge.appends import judge_appends
from blackbox.judge.cell import Cell
from blackbox.judge.check import Check
from blackbox.judge.closing import judge_closing
from blackbox.judge.consumers import judge_consumers
from blackbox.judge.cutoff import judge_cutoff, place_events
from blackbox.judge.forgetting import judge_forgetting
from blackbox.judge.landing import drops, landing, overlap
from blackbox.judge.lines import bill_lines
from blackbox.judge.log import judge_leaving, judge_order, judge_paging, judge_stalls, judge_watermarks, judge_windows
from blackbox.judge.paths import judge_counters, judge_daemons, judge_joined, judge_trackers
from blackbox.judge.probes import judge_probes
from blackbox.judge.rows import judge_rows
from blackbox.judge.rules import judge_by_rules
from blackbox.judge.searches import judge_archive, judge_searches
from blackbox.judge.takeovers import spares, standby
from blackbox.judge.tenants import judge_tenants
from blackbox.judge.totals import judge_totals
from blackbox.judge.upkeep import judge_membership, judge_processes, judge_retention
from blackbox.judge.usage import judge_usage
from blackbox.limits import PATIENCE
from blackbox.records import Files, Run, lines

# The verdict has one line for each of these. Every count and complaint begins with its line's name.
LINES = {
    "P1": "saved events land exactly once",
    "P2": "journal order",
    "P3": "paging",
    "P4": "the watermark never falls",
    "P5": "no event behind the watermark",
    "P6": "leaving the minimum",
    "P7": "windows close once and never change",
    "P8": "stalls name their cause",
    "ids": "retries",
    "time": "stamps, holds and moves",
    "retention": "only what may go is dropped",
    "membership": "cell add and cell remove",
    "progress": "everything resumes unaided",
    "rows": "rows match the log, and all billers agree",
    "rules": "each line of a row or adjustment is what the billing rules give",
    "P9": "each tenant's bills add up to what really ran",
    "cleanup": "the same, where a migrated sandbox stopped before its old host's reap",
    "cutoff": "a window lacks only what it says, and totals equal waiting",
    "P10": "tenants' watermarks and grants",
    "search": "filtered reads, exports and lists equal the log",
    "archive": "the archive equals the log",
    "level": "a reader gets only events of the level that it states",
    "running": "the list of sandboxes",
    "flood": "mass returns",
    "P11": "saved means landed, and only silent hosts are dropped, in time",
    "lines": "lines add up to their rows, and each to what really ran",
    "standby": "a standby closes within 4 s",
    "spares": "a spare stands in and steps back",
    "pace": "a connected host's events land within its pace",
    "stream": "GET /v1/bills gives every row, and then its window",
    "follow": "so does bills --follow",
    "usage": "GET /v1/usage equals the bills, and what has run since",
    "webhook": "a webhook gets every row, signed",
    "kafka": "a topic gets every row",
    "stripe": "Stripe's meters equal the bills",
    "joined": "joined hosts keep their names, and renew",
    "trackers": "the agent's tracker takes every change",
    "relay": "followers relayed hosts' messages",
    "daemons": "a tracker takes a crashed daemon's history",
    "history": "tally --history forgets, and lists only what may need a forgotten sandbox",
    "probes": "each probe has the outcome that the manual gives",
}

# The complaints that slow links can cause. A proxy that is short of a core slows every link, with no fault to excuse it.
TIME_LIMITS = (
    "P10 grants moved an event of a healthy host",
    "P11 a healthy host was dropped",
    "P11 a silent host held the watermark too long",
    "cutoff: a healthy host was passed",
    "joined: a host took too long",
    "pace",
    "spares: it took too long",
    "standby",
    "usage: no open sum was compared",
)
PASSED, FAILED, NO_VERDICT = "PASSED", "FAILED", "NO VERDICT"


def load(folder: str) -> Run:
    """For each cell, {file's name: records}. Files of one name on several machines are joined."""
    cells: dict[int, Files] = collections.defaultdict(lambda: collections.defaultdict(list))
    for path in sorted(glob.glob(folder + "/**/*@*.jsonl", recursive=True)):
        name, cell = os.path.basename(path).split(".")[0].split("@")
        cells[int(cell)][name] += lines(path)
    return [cells[c] for c in sorted(cells)]


def judge(run: Run, without: Collection[str] = ()) -> Check:
    """Applies the rules. Their order matters, since later rules use what earlier rules have learnt."""
    cells = [Cell(files, number, run[0]["ops"]) for number, files in enumerate(run)]
    for cell in cells:
        for rule in (
            judge_appends,
            judge_order,
            judge_paging,
            judge_watermarks,
            judge_leaving,
            judge_windows,
            judge_stalls,
            judge_retention,
            judge_membership,
            judge_processes,
            judge_tenants,
            judge_searches,
            judge_archive,
            drops,
            landing,
            spares,
        ):
            rule(cell)
    return judge_across_cells(cells, without)


def judge_across_cells(cells: list[Cell], without: Collection[str]) -> Check:
    check = Check(cells, without)
    for name in check.billers:
        place_events(check, name)
        judge_closing(check, name, check.printed(name, "window"), check.printed(name, "row"))
    if "rows" not in without:
        judge_rows(check)
    if not {"rows", "rules"} & set(without):
        judge_by_rules(check)
    if "P9" not in without:
        judge_totals(check)
    if not {"rows", "P9", "lines"} & set(without):
        bill_lines(check)
    judge_cutoff(check)
    standby(check)
    judge_counters(check)
    judge_joined(check)
    judge_trackers(check)
    judge_daemons(check)
    judge_probes(check)
    judge_forgetting(check)
    if check.options["consumers"]:
        judge_consumers(check)
        judge_usage(check)
    return check


def line_of(text: str) -> str:
    return text.split()[0].rstrip(":")


def failed(check: Check) -> set[str]:
    return {line_of(k) for k, found in check.bad.items() if found} - set(check.without)


def outcome(check: Check) -> str:
    """A run whose proxy was short of a core has no verdict if it broke only time limits.

    Nor has one that gave up waiting for something, if the proxy was short for most of each such wait."""
    broken = [k for k, found in check.bad.items() if found and line_of(k) in failed(check)]
    if not broken:
        return PASSED
    stuck = [(r.get("t0", r["t"] - PATIENCE), r["t"]) for r in check.gathered("ops") if r["k"] == "stuck"]
    starved_most = all(overlap(check.starved, t0, t1) > (t1 - t0) / 2 for t0, t1 in stuck)
    unfinished = stuck and starved_most and "progress: a process panicked" not in broken
    if check.starved and (unfinished or all(k.startswith(TIME_LIMITS) for k in broken)):
        return NO_VERDICT
    return FAILED


def report(check: Check) -> None:
    def show(title: str, found: list[object]) -> None:
        print(f"  {title}: {len(found)}")
        for x in found[:3] + found[3:][-1:]:
            print("     ", str(x)[:600])

    def counts(line: str) -> str:
        return "; ".join(
            f"{v:,} {k.split(None, 1)[1]}" for k, v in sorted(check.count.items()) if v and line_of(k) == line
        )

    print("Faults:", counts("faults") or "none drawn")
    for k, found in check.notes.items():
        show("note: " + k, found)
    for line, meaning in LINES.items():
        verdict = (
            "LEFT OUT"
            if line in check.without
            else "FAILED"
            if line in failed(check)
            else "PASSED"
            if counts(line)
            else "UNTESTED"
        )
        print(f"{line:10} {verdict:8} {meaning}: {counts(line)}")
        for k, found in check.bad.items():
            if line_of(k) == line and verdict == "FAILED":
                show("VIOLATION: " + k, found)
    print(outcome(check))
