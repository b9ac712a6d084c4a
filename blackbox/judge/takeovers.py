"""A spare replica and a standby biller take over in time."""

from __future__ import annotations

from blackbox.judge.cell import Cell
from blackbox.judge.check import Check
from blackbox.judge.landing import starved
from blackbox.limits import COMMIT, ELECTION, SWAP_AFTER, TAKEOVER
from blackbox.records import clock, micros


def spares(cell: Cell) -> None:
    """The lane spare waited for each swap, and for the watermark after each further fault."""
    limits = {
        "swap in": SWAP_AFTER + ELECTION + 2 * COMMIT,
        "swap back": 5 + 15,
        "serve": 15,
        "serve or ask for cell vouch": 15,
    }
    for r in (r for r in cell.files["ops"] if r["k"] == "spare"):
        cell.count["spares waits to " + r["goal"]] += 1
        if r["t"] - r["t0"] > limits[r["goal"]] + starved(cell, r["t0"], r["t"]):
            cell.bad["spares: it took too long to " + r["goal"]].append((clock(r["t0"]), round(r["t"] - r["t0"], 1)))
    added = [r["args"][3] for r in cell.files["ops"] if r["k"] == "operator" and "--spare" in r["args"] and not r["rc"]]
    for spare in added:
        last = [r for r in cell.files["poller"] if r["k"] == "status" and r["a"] == spare and r["role"] != "down"][-1]
        if last["role"] != "spare" or last["spares"] != [{"replica": spare}]:
            cell.bad["spares: the spare does not end as a spare"].append(last)


def standby(check: Check) -> None:
    """A window that every cell has sealed closes in time, although the biller that was closing is away."""
    for r in (r for r in check.gathered("ops") if r["k"] == "closer away"):
        delays = []
        for w in check.printed("biller-a", "window"):
            end, closed = micros(w["window_end"]), micros(w["closed_at"]) / 1e6
            if closed > r["t0"] and end / 1e6 < r["t"]:
                sealed = max(min((q["t1"] for q in c.queries if q["w"] >= end), default=closed) for c in check.cells)
                delays += [closed - max(sealed, r["t0"]) - starved(check.cells[0], r["t0"], closed)] * (
                    sealed < r["t"] - TAKEOVER
                )
        if delays:
            check.count["standby takeovers from a biller " + r["how"]] += 1
            check.count["standby ms for the slowest"] = max(
                check.count["standby ms for the slowest"], int(1000 * max(delays))
            )
            if max(delays) > TAKEOVER:
                check.bad["standby: a window closed late"].append(
                    (clock(r["t0"]), r["name"], r["how"], round(max(delays), 1))
                )
