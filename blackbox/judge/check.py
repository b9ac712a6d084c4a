"""The records of every cell and biller of a run."""

from __future__ import annotations

import collections
from collections.abc import Collection, Mapping
from typing import Any

from blackbox.judge.cell import Cell
from blackbox.records import Findings, Record, clock, micros


class Check:
    """Every cell, and then the bills, which sum them."""

    def __init__(self, cells: list[Cell], without: Collection[str]) -> None:
        self.cells, self.without = cells, without
        self.count: collections.Counter[str] = sum((c.count for c in self.cells), collections.Counter())
        self.bad: Findings = collections.defaultdict(list)
        self.notes: Findings = collections.defaultdict(list)
        for i, c in enumerate(self.cells):
            for ours, theirs in ((self.bad, c.bad), (self.notes, c.notes)):
                for k, found in theirs.items():
                    ours[k] += [(f"cell {i}", x) for x in found]
        self.width, self.last_time = self.cells[0].width, max(c.last_time for c in self.cells)
        self.billers = {name[6:]: records for c in self.cells for name, records in c.named("bills-")}
        # For each biller, by a window's start and a tenant: [events, the amounts, {value: sum}]
        self.rows: dict[str, dict[tuple[int, str], list[Any]]] = {}
        self.ends: dict[str, int] = {}  # the end of each biller's last window
        self.options: Record = next(r["options"] for r in self.gathered("ops") if r["k"] == "options")
        self.failovers: list[float] = [r["t"] for r in self.gathered("ops") if r["k"] == "commits lost"]
        # When each window closed in PostgreSQL, by the commit that lasted
        self.closed_at = {
            micros(w["window_start"]): micros(w["closed_at"]) / 1e6 for w in self.printed("biller-a", "window")
        }
        # For each biller that passed a host, each cell's events, with the late ones moved to where they are due
        self.streams: dict[str, list[list[Record]]] = {}
        self.lines: dict[str, Mapping[Any, int]] = {}  # each biller's lines, as lines.amounts gives them
        self.doubted: set[str] = set()  # the tenants on whom billers may differ
        # When the checker's own proxy stood still, or mostly waited for a core
        self.starved = [(r["t0"], r["t1"]) for r in self.gathered("ops") if r["k"] in ("starved", "crowded")]
        for t0, t1 in self.starved:
            self.notes["the checker's own proxy was short of a core"].append((clock(t0), round(t1 - t0, 1)))
        # For each biller, the tenants whose totals must be exactly right
        self.exact: dict[str, set[str]] = collections.defaultdict(set)

    def printed(self, name: str, k: str) -> list[Record]:
        """An entry whose reason changes no amount excuses no total, so it is kept apart from what is unresolved."""

        def kind(r: Record) -> object:
            is_apart = r["k"] == "unresolved" and r["r"]["reason"] in ("maybe_billed", "guessed", "unwatched")
            return r["r"]["reason"] if is_apart else r["k"]

        return [r["r"] for r in self.billers[name] if kind(r) == k]

    def streams_of(self, name: str) -> list[list[Record]]:
        """Each cell's events, at the times by which that biller must bill them."""
        return self.streams.get(name) or [c.stream for c in self.cells]

    def events_of(self, name: str) -> list[Record]:
        return [e for stream in self.streams_of(name) for e in stream]

    def must_agree(self, names: Collection[str]) -> list[tuple[str, str]]:
        """Pairs of billers that have the same events in each window."""
        groups: dict[object, list[str]] = collections.defaultdict(list)
        for name in sorted(names):
            groups[tuple(e["t"] for e in self.events_of(name)) if name in self.streams else None].append(name)
        return [pair for group in groups.values() for pair in zip(group, group[1:])]

    def may_close_again(self, name: str, start: int, seen: float = float("-inf")) -> bool:
        """Whether a failover of the biller's database, after the time `seen`, can have lost a commit of that window."""
        return name == "biller-a" and any(
            (start + self.width) / 1e6 < t < self.closed_at.get(start, float("inf")) and seen < t
            for t in self.failovers
        )

    def gathered(self, name: str) -> list[Record]:
        return [r for c in self.cells for r in c.files[name]]
