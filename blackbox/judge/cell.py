"""One cell's records, and what the rules learn from them."""

from __future__ import annotations

import collections
from collections.abc import Callable, Iterable

from blackbox.judge.events import M
from blackbox.limits import CRASH_CEILING, MAX_SKEW
from blackbox.records import Files, Findings, Record, Span, fingerprint, micros


def absences(cell: Cell, host: str) -> list[Span]:
    """From each bound at which the host was dropped, until a reader saw its next epoch. Only then may its stamps be moved."""
    seen = [(x, p["t1"]) for p in cell.pages for x in p["notices"] if x["host"] == host]
    return [
        (
            micros(x["drop"]["from"]) / 1e6,
            min((t for y, t in seen if y["kind"] == "enrolled" and y["epoch"] > x["epoch"]), default=float("inf")),
        )
        for x, _ in seen
        if x["kind"] == "dropped"
    ]


class Story:
    """What was done to one host, as spans of true time."""

    def __init__(self, cell: Cell, host: str) -> None:
        def moments(*kinds: str) -> list[Span]:
            return [(r["t"], r["t"]) for r in cell.ops(host, *kinds)]

        self.host = host
        self.moved: list[tuple[float, Record]] = []
        self.boots = moments("new_boot")
        self.runs: list[Record] = [r for r in cell.ops(host, "started") if r["name"] == "agent-" + host]
        self.starts, self.copies = [(r["t"], r["t"]) for r in self.runs], moments("copy_journal", "damage")
        self.destroyed = [
            r["t"]
            for r in cell.ops(host, "wipe", "damage", "restore_journal")
            if r["k"] != "restore_journal" or not r["args"][2]
        ]
        # When its floor may have jumped: at a start, and until it has a new epoch after a copy or a loss
        self.breaks = (
            [(t, t + 0.5) for t, _ in self.starts]
            + [(t, t + 40) for t, _ in self.copies]
            + [(r["t0"], r["t"] + 20) for r in cell.ops(host, "operator")]
        )
        self.wipes = moments("wipe", "set_aside")
        self.disposable = all("--ack=landed" in r["flags"] for r in self.runs)
        modes = [(r["t"], "--ack=landed" in r["flags"]) for r in self.runs]
        self.switches: list[float] = [b[0] for a, b in zip(modes, modes[1:]) if a[1] != b[1]]  # changes of --ack
        self.launches = [t for t, _ in moments("up", "rejoin")]
        # When its agent was stopped for so long that nothing watched the clock
        ends = [r["t"] for r in cell.ops(host, "down", "kill") if not r["args"] or "agent" in r["args"]]
        ends += [r["t"] for r in cell.ops(host, "exited") if r["name"] == "agent-" + host]
        gaps = [(end, min((t for t, _ in self.starts if t > end), default=M)) for end in ends]
        opening = 1  # seconds from an agent's launch until its journal is open
        self.unwatched: list[Span] = [
            (end, start + opening) for end, start in gaps if start + opening - end > MAX_SKEW - CRASH_CEILING
        ]
        # A process lives on for a moment after its signal, so this has the latest time at which each of those can have begun.
        stops = [r["t"] for r in cell.ops(host, "stopped") if not r["args"] or "agent" in r["args"]]
        self.surely_unwatched: list[Span] = [(min((t for t in stops if a <= t <= b), default=a), b) for a, b in self.unwatched]
        self.absences = absences(cell, host)
        self.breaks += self.absences
        steps = cell.ops(host, "offset")
        self.clocks = [(0, 0)] + [(r["t"], r["args"][0]) for r in steps]
        spans = [(a["t"], b["t"], abs(a["args"][0])) for a, b in zip(steps, steps[1:] + [{"t": M}])]
        self.gross, self.slight = [s[:2] for s in spans if s[2] > 5], [s[:2] for s in spans if 0 < s[2] <= 5]
        # A faked reboot keeps the machine's uptime, so a clock that was fast at one seems to have shown all the times before it
        self.fast_boots = [
            (r["t"], r["args"][0]) for r in steps if r["args"][0] > 5 and self.near(self.boots, r["t"], r["t"], 1)
        ]
        small = [(t, was, now) for (_, was), (t, now) in zip(self.clocks, self.clocks[1:]) if 0 < was - now <= 5]
        self.steps_back = [(t, was - now) for t, was, now in small]
        # When each small step back was made, and the first and last time that the clock then showed again
        self.shown_twice = [(t, t + now, t + was) for t, was, now in small]
        self.copied_at = [t for t, _ in moments("copy_journal")]
        # By the epoch that saved them: the events that a copy may hold too, and that landed under another epoch
        self.carried: dict[int, list[Record]] = collections.defaultdict(list)
        self.tries: dict[float, list[float]] = {}  # when each request was sent, by its first time
        cell.stories[host] = self

    def near(self, spans: Iterable[Span], t0: float, t1: float, slack: float) -> bool:
        return any(a - slack <= t1 and t0 <= b + slack for a, b in spans)

    def fresh_starts(self, t: float) -> int:
        """How often it has been started with another --ack or a new disk. Each time, it may retire one epoch by itself."""
        return sum(at - 1 < t for at in self.switches) + sum(at < t for at, _ in self.wipes) * self.disposable

    def launched(self, run: Record) -> float:
        """The earliest that a run of the agent can have answered. A start is recorded a moment after it happens."""
        recorded: float = run["t"]
        return max([recorded - 1] + [t for t in self.launches if t <= recorded])

    def flags(self, t0: float, t1: float) -> list[list[str]]:
        """Those of each agent that may have served a request. With a clone, that is any."""
        return [
            r["flags"]
            for r, end in zip(self.runs, self.starts[1:] + [(M,)])
            if self.launched(r) <= t1 and (t0 <= end[0] or self.copies)
        ]


class Cell:
    """What can be judged from one cell's records."""

    def __init__(self, files: Files, number: int, shared: list[Record]) -> None:
        """`shared` is the first cell's operations, which include every cell's faults."""
        self.number = number
        self.faults = [r for r in shared if r["k"] == "fault"]
        self.starved: list[Span] = [(r["t0"], r["t1"]) for r in shared if r["k"] == "starved"]
        self.files = files
        self.count: collections.Counter[str] = collections.Counter()
        self.bad: Findings = collections.defaultdict(list)
        self.notes: Findings = collections.defaultdict(list)
        self.pages = [r for r in files["reader-0"] if r["k"] == "page"]
        self.stream = [dict(e) for p in self.pages for e in p["ev"]]
        self.prints = [fingerprint(e) for e in self.stream]
        for e in self.stream:
            e["t"] = micros(e["time"])
            if "reported_time" in e:
                e["rt"] = micros(e["reported_time"])
        self.notices = [x for p in self.pages for x in p["notices"]]
        self.losses = {(x["host"], x["epoch"]): x["loss"] for x in self.notices if x["kind"] == "lost"}
        self.drops = [x["drop"] for x in self.notices if x["kind"] == "dropped"]
        self.queries = [r for r in files["poller"] if r["k"] == "wm"]
        self.offsets: dict[str, int] = {}  # cursor: how many events lie before it
        self.sent: dict[str, float] = {}  # id: when it was first sent
        self.owed: set[str] = set()  # the ids that must be billed: landed, or saved and not destroyed
        self.stories: dict[str, Story] = {}
        self.confirmed: list[
            tuple[Story, float, float, list[int], Record]
        ] = []  # (host's story, first try, reply's time, the reply's last result, how that event landed)
        self.levels: dict[int, int] = {}  # offset in the stream: the level at which that event landed
        self.inexact: set[str] = set()  # the ids of events whose host had a grossly wrong clock
        self.at: dict[tuple[object, ...], int] = {
            (e["host"], e["epoch"], e["seq"]): i for i, e in enumerate(self.stream)
        }
        self.count.update(
            {
                "P1 events landed": len(self.stream),
                "time events moved": sum("rt" in e for e in self.stream),
                "time events with clock_fault": sum(bool(e.get("clock_fault")) for e in self.stream),
            }
        )
        self.last_saved: dict[tuple[str, int], int] = {}  # each producer's last confirmed seq
        self.top: dict[tuple[str, int], int] = {}  # each producer's last landed seq
        self.keys: dict[tuple[str, int], int] = {}  # each producer's key in a digest
        self.last_time = 0.0  # when the last append returned
        self.copied: set[str] = set()  # the hosts whose journals were copied or damaged
        self.marks: list[tuple[int, int, str]] = []  # (offset, watermark, source)
        self.width = 0  # of a window, in microseconds
        # Each window's events, moves and digest
        self.sums: dict[int, list[int]] = collections.defaultdict(lambda: [0, 0, 0])
        self.manifests: dict[int, Record] = {}  # each sealed window's first manifest
        self.published: Callable[[float], int]  # the highest watermark that any client had by a time

    def named(self, prefix: str) -> list[tuple[str, list[Record]]]:
        return sorted((k, v) for k, v in self.files.items() if k.startswith(prefix))

    def ops(self, host: str, *kinds: str) -> list[Record]:
        return [r for r in self.files["ops"] if r["k"] in kinds and host in r["hosts"]]
