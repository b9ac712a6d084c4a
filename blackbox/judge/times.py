"""The place and time with which each saved event landed."""

from __future__ import annotations

from collections.abc import Sequence

from blackbox.judge.cell import Cell, Story
from blackbox.judge.events import FIRST, SKEW, TAKES, place
from blackbox.limits import CRASH_CEILING, MAX_SKEW
from blackbox.records import Record, clock, micros, rfc3339


def judge_saved(
    cell: Cell, story: Story, q: Record, e: Record, g: Record, saved: Sequence[int], t0: float, t1: float, wrong: int
) -> None:
    """Judges one event that an append confirmed. g is how it landed, and wrong the error of the clock that its daemon read."""
    bad, count, host, (epoch, seq, t, moved, _) = cell.bad, cell.count, story.host, saved
    count["P1 events saved"] += 1
    loss = cell.losses.get((host, epoch))
    if not g:
        if loss and seq > loss["landed_seq"] and any(t0 < end for end in story.destroyed):
            count["P6 events destroyed with a disk, under a declared loss"] += 1
            if not micros(loss["from"]) <= t < micros(loss["to"]) and not story.near(story.gross, t0, t1, 1):
                bad["P6 a lost event lies outside its loss"].append((e, rfc3339(t), loss))
        else:
            cell.owed.add(e["id"])
            bad["P1 lost"].append((host, epoch, seq, e["id"], clock(t1)))
        return
    flags, carried = story.flags(t0, t1), (g["epoch"], g["seq"]) != (epoch, seq)
    if not any(("--local-ids" in f) != ("id" in g) for f in flags):
        bad["ids: --local-ids was not obeyed"].append((clock(t0), g))
    count["ids kept local"] += "id" not in g
    if story.disposable and (carried or g["t"] != t):
        bad["P11 a result is not the event's landed place and time"].append((clock(t1), saved, g))
    if carried:
        count["P6 events that landed under a later epoch"] += 1
        if any(t0 < copied for copied in story.copied_at):
            story.carried[epoch].append(g)
        if not loss and not story.copies or g["epoch"] <= epoch:
            bad["P1 landed under another seq"].append((epoch, seq, g))
    else:
        cell.last_saved[host, epoch] = max(seq, cell.last_saved.get((host, epoch), 0))
    own = micros(e["time"]) if "time" in e else q.get("hold", 0)
    # It is dated at the reboot
    rebooted = e["type"] in ("reap", "hibernate") and not own and story.near(story.boots, t0 - 120, t1, 0)
    if wrong or story.near(story.gross, q.get("hold_t", t0), t1, 1):
        count["time events of hosts with grossly wrong clocks"] += 1
        cell.inexact.add(e["id"])
        lo, hi = (own / 1e6 - wrong,) * 2 if "time" in e else (q.get("hold_t", t0), t1)
        if "time" in e and e["type"] in TAKES and t1 + wrong + SKEW < own / 1e6 < t0 and place(g) == own:
            count["time late takes that a slow clock had not shown, and that kept their time"] += 1
        elif (
            not rebooted
            and not min(lo, t0) - SKEW <= place(g) / 1e6 <= max(hi, t0) + SKEW
            or lo < t0
            and place(g) / 1e6 > hi + SKEW
        ):
            # A guess is what one of the host's clocks would mean by that time, but no later than the append
            readings = [min(own / 1e6 - off, t1) for since, off in story.clocks if own and since <= t1]
            # Judge_rules() requires every biller to list it
            if (
                "time" in e
                and g.get("guessed")
                and any(min(x, t0) - SKEW <= place(g) / 1e6 <= x + SKEW for x in readings)
            ):
                count["time events placed far from the truth, and marked guessed"] += 1
                cell.notes["a guessed event is placed far from the truth"].append(
                    (clock(t0), f"clock {wrong:+}", f"dated {lo - t0:+.1f}", f"placed {place(g) / 1e6 - lo:+.1f}", g)
                )
                return
            how = "its daemon's time" if "time" in e else "a hold" if own else "a stamp"
            bad[f"time: with a wrong clock, {how} is placed far from the truth"].append(
                (clock(t0), f"clock {wrong:+}", f"placed {place(g) / 1e6 - lo:+.1f}", saved, g)
            )
        return
    if g["t"] != t or bool(moved) != ("rt" in g):
        granted = (
            e["type"] in TAKES
            and not any(x["u"] for x in q["tries"])
            or q.get("granted")
            and t1 - q["hold_t"] < q["ttl"]
        )
        keeping = "--grants" not in flags[-1] and keeps_to_grants(cell, story, t1)
        if (
            g["t"] > t
            and not carried
            and not keeping
            and "--grants" not in flags[-1]
            and any("--grants" in f for f in story.flags(t0 - 20, t1))
        ):
            bad["P10 an event was moved just after --grants was turned off"].append((clock(t0), saved, g))
        elif g["t"] < t or not carried and not keeping and not any("--grants" in f for f in flags):
            bad["time: landed with another time than the append gave"].append((clock(t0), saved, g))
        elif not carried and granted:
            bad["P10 an event under a grant was moved"].append((clock(t0), saved, g))
        elif not carried:
            count["P10 events with no grant that were moved"] += 1
            story.moved.append((t0, g))
    elif all("--grants" in f for f in flags):
        count["P10 events of hosts with grants that kept their time"] += 1
    kept = own and "rt" in g and g.get("labels", {}).get(FIRST) == rfc3339(own)
    if "hold" in q and moved and story.near(story.slight, t0, t1, 4):
        count["time holds lifted after a clock stepped back"] += 1
    elif g.get("clock_fault"):
        cell.inexact.add(e["id"])
        cell.notes["clock_fault on a host with a right clock"].append((clock(t0), g))
    elif (
        kept
        and (g["t"] > t or moved and g["rt"] < t)
        and any(abs(t0 - at) <= by + 1 and 0 < g["rt"] - own <= by * 1e6 for at, by in story.steps_back)
    ):
        count["time events lifted after a clock stepped back, and then moved"] += 1
    elif (
        kept
        and own / 1e6 > t1 + 5
        and any(at < t0 and abs((own - g["rt"]) / 1e6 - by) < 0.3 for at, by in story.fast_boots)
    ):
        count["time future times that a fast boot's clock had shown"] += 1
    elif (
        "hold" in q
        and moved
        and t == own
        and q["hold_t"] <= g.get("rt", 0) / 1e6 <= min(t0, own / 1e6)
        and story.near(story.breaks, q["hold_t"] - 2, t0, 0)
    ):
        count["time holds that gave a floor which a restart had put ahead of the clock"] += 1
    elif (
        own
        and own > t
        and (
            g["t"] > t == g.get("rt")
            or story.near(story.absences, t0, t1, 0)
            and g["t"] == t > g.get("rt", t) >= (t0 - 0.3) * 1e6
        )
    ):
        # After a drop, the append's result shows only the second move
        count["time events that were moved down and then up"] += 1
        slack = SKEW if story.near(story.slight, t0, t1, 4) else 0.3
        if own / 1e6 < t0 + MAX_SKEW - slack or not t0 - slack <= g["rt"] / 1e6 <= t1 + CRASH_CEILING + slack:
            bad["time: a time was moved down needlessly, or not to its append"].append((clock(t0), e, g))
        if g.get("labels", {}).get(FIRST) != rfc3339(own):
            bad["time: the first time is not kept"].append((e, g))
    elif g.get("rt", g["t"]) != (own or t) and (own or not moved):
        bad["time: the original is not kept"].append((e, own, saved, g))
    excused = (
        story.near(story.breaks, q.get("hold_t", t0) - 2, t1, 0) or story.near(story.slight, t0, t1, 4) or rebooted
    )

    def needs_a_grant() -> bool:
        return any("--grants" in f for f in flags) or keeps_to_grants(cell, story, t1)

    if "hold" in q:
        count["time events with holds"] += 1
        count["time holds that outlived a restart"] += bool(story.near(story.starts, q["hold_t"], t1, 0) and not moved)
        if moved and t1 - q["hold_t"] < q["ttl"] and not excused and (q["granted"] or not needs_a_grant()):
            bad["time: an event with a live hold was moved"].append((clock(t0), q["hold_t"], saved, g))
    if not own:
        if moved and not excused and not needs_a_grant():
            bad["time: a stamped event was moved"].append((clock(t0), g))
        slack = SKEW if story.near(story.slight, t0, t1, 4) else 0.3
        if not rebooted and not t0 - slack <= place(g) / 1e6 <= t1 + slack:
            bad["time: a stamp is not the time of its append"].append((clock(t0), clock(t1), g))


def keeps_to_grants(cell: Cell, story: Story, t: float) -> bool:
    """Whether --grants had been turned off, and the host had not since been connected for a second, as its landed events show."""
    runs = [r for r in story.runs if r["t"] <= t]
    off = max(
        (b["t"] for a, b in zip(runs, runs[1:]) if "--grants" in a["flags"] and "--grants" not in b["flags"]),
        default=None,
    )
    return off is not None and not any(
        e["host"] == story.host and micros(e.get("reported_time", e["time"])) > off * 1e6
        for p in cell.pages
        if off < p["t1"] < t - 1
        for e in p["ev"]
    )


def judge_unconfirmed(cell: Cell, story: Story, q: Record, e: Record, g: Record) -> None:
    """An event whose append never succeeded may land as g. It must then keep the time that its daemon gave."""
    if "time" not in e or story.gross:
        return
    cell.count["time unconfirmed events that landed with a daemon's time"] += 1
    if e["time"] not in (g.get("reported_time", g["time"]), g.get("labels", {}).get(FIRST)):
        cell.bad["time: an unconfirmed event lost its time"].append((q["r"], e, g))
