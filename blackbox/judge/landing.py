"""P11 and the pace: confirmed events have landed, and only silent hosts are dropped."""

from __future__ import annotations

import bisect

from blackbox.judge.cell import Cell, Story
from blackbox.limits import COMMIT, ELECTION, FENCE_AFTER, GRACE
from blackbox.records import Record, Span, clock, micros


def faults_of(cell: Cell, *lanes: str) -> list[Record]:
    """The faults of those lanes that touched the cell's machines."""
    return [r for r in cell.faults if r["label"].startswith(lanes) and f"c{cell.number}" in r["target"]]


def overlap(spans: list[Span], t0: float, t1: float) -> float:
    return sum(max(0, min(b, t1) - max(a, t0)) for a, b in spans)


def starved(cell: Cell, t0: float, t1: float) -> float:
    """For how much of that time the checker's own proxy passed nothing."""
    return overlap(cell.starved, t0, t1)


def may_land(cell: Cell, story: Story, reply: Record) -> bool:
    """Whether a failed append was told that its events may yet land."""
    if reply["s"] != 504:
        return False
    cell.count["P11 appends that got not_landed"] += 1
    if reply["err"]["code"] != "not_landed" or not any(
        "--ack=landed" in r["flags"] for r in story.runs if r["t"] < reply["t1"]
    ):
        cell.bad["P11 a 504 from a local host, or with another code"].append((story.host, reply))
    return True


def drops(cell: Cell) -> None:
    """Only a host with --ack landed that was made silent is dropped, no sooner than --fence-after and not much later."""
    bad, number = cell.bad, cell.number
    heard: dict[tuple[str, int], float] = {}  # when the last append that landed in an epoch was first sent
    for _, t0, _, _, g in cell.confirmed:
        heard[g["host"], g["epoch"]] = max(t0, heard.get((g["host"], g["epoch"]), 0))
    for x, seen in ((x["drop"], p["t1"]) for p in cell.pages for x in p["notices"] if x["kind"] == "dropped"):
        cell.count["P11 drops"] += 1
        story, since, at = cell.stories.get(x["host"]), micros(x["from"]) / 1e6, min(seen, micros(x["to"]) / 1e6)
        if not (
            any("--ack=landed" in r["flags"] for r in story.runs if r["t"] < seen) if story else int(x["host"][4:]) % 2
        ):
            bad["P11 a local host was dropped"].append(x)
        if seen - heard.get((x["host"], x["epoch"]), 0) < FENCE_AFTER:
            bad["P11 a host was dropped too soon"].append((clock(seen), x))
        destroyed = any(r.get("destroyed") and r["epoch"] == x["epoch"] for r in cell.ops(x["host"], "silent"))
        # An epoch that confirmed an append after a disk was destroyed belongs to the next disk.
        alive_at = max(since, heard.get((x["host"], x["epoch"]), 0))
        destroyed |= any(alive_at <= r["t"] <= since + 3 for r in cell.ops(x["host"], "wipe"))
        if not destroyed and not any(
            f"c{number}{x['host']}" in r["target"] and r["t0"] < at and at - FENCE_AFTER - COMMIT < r["t"]
            for r in cell.faults
        ):
            (cell.notes if starved(cell, since, at) > FENCE_AFTER / 2 else bad)[
                "P11 a healthy host was dropped"
            ].append(x)
    troubles = faults_of(cell, "replica", "disk", "spare")
    for r in (r for r in cell.files["ops"] if r["k"] == "silent"):
        for q in (
            q for q in cell.queries if r["t0"] + FENCE_AFTER < q["t0"] and (q["t0"] < r["t"] or r.get("destroyed"))
        ):
            calm_since = max(
                [r["t0"]]
                + [
                    f["t"] + ELECTION + GRACE - FENCE_AFTER * (f["t"] + ELECTION < r["t0"])
                    for f in troubles
                    if f["t0"] < q["t1"]
                ]
            )
            if q["t0"] > calm_since + FENCE_AFTER + COMMIT and not starved(cell, r["t0"], q["t1"]):
                cell.count["P11 queries after a drop was due"] += 1
                if any(h[0] == r["hosts"][0] and (h[1] == r["epoch"] or q["t1"] < r["t"]) for h in q["by"]):
                    bad["P11 a silent host held the watermark too long"].append(
                        (clock(r["t0"]), round(q["t0"] - r["t0"], 1), q["by"][:2])
                    )


def landing(cell: Cell) -> None:
    """A query's cursor shows what had landed when it was asked. That must be all that a disposable host has confirmed.

    In a large cell it must also be all that a healthy local host saved over a second and a commit before."""
    queries = sorted((q["t0"], cell.offsets[q["c"]]) for q in cell.queries if q["c"] in cell.offsets)
    crowd = next((r for r in cell.files["ops"] if r["k"] == "crowd"), None)
    troubles = [(r["t0"], r["t"] + 8) for r in faults_of(cell, "replica", "disk", "spare")] + cell.starved
    own = {
        h: troubles
        + [(r["t0"], r["t"] + 8) for r in faults_of(cell, "") if h in r["target"]]
        + [(t, t + 8) for t, _ in s.starts]
        for h, s in cell.stories.items()
    }
    if crowd:
        cell.count["pace in milliseconds"] = int(1000 * (crowd["pace"] or 0))
        if not crowd["pace"] or crowd["hosts_up"] < crowd["started"]:
            cell.bad["pace: the cell was not lazy, so the run shows nothing"].append(crowd)
    for story, _, t1, _, g in cell.confirmed:
        if story.disposable:
            line, due = "P11", t1
        elif crowd and not story.near(own[story.host], t1, t1 + 1 + COMMIT, 1):
            line, due = "pace", t1 + 1 + COMMIT
        else:
            continue
        for t0, offset in queries[(i := bisect.bisect_left(queries, (due,))) : i + 1]:
            cell.count[line + " appends set against the next query"] += 1
            if offset <= g["at"]:
                cell.bad[line + " a saved event had not landed"].append((clock(t1), clock(t0), g))
