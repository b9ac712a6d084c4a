"""P10: tenants' watermarks and grants."""

from __future__ import annotations

import bisect
import collections
from operator import itemgetter

from blackbox.judge.cell import Cell
from blackbox.judge.events import M, term
from blackbox.records import Record, clock, micros, rfc3339


def judge_tenants(cell: Cell) -> None:
    """P10. Each claim that a tenant is complete up to a time is set against all that lies after its place in the log."""
    bad, width, records = cell.bad, cell.width, cell.files["searcher"]
    places = {
        r["c"]: cell.at[tuple(r["next"])] for r in records if r["k"] == "placed" and tuple(r["next"]) in cell.at
    } | cell.offsets
    claims: list[
        tuple[int, int, dict[str, int], object]
    ] = []  # (offset, time up to which all but the listed are complete, {tenant: time}, source)
    sums: list[tuple[int, int, int, Record]] = []  # (offset, first window's start, end, what was said)
    for name, rs in cell.named("reader-") + cell.named("laggard"):
        frontier = 0
        held: dict[str, int] = {}
        for r in rs:
            if r["k"] == "page" and "early" in r:
                cell.count["P10 pages with early"] += 1
                before, held_before = frontier, held
                frontier, held = (
                    micros(r["early"]["frontier"]),
                    {k: micros(v) for k, v in (r["early"].get("held_tenants") or {}).items()},
                )
                claims.append((places[r["c"]], frontier, held, (name, clock(r["t1"]))))
                sums.append((places[r["c"]], r["w"] // width * width, frontier, r["early"]))
                if frontier < before or any(t // width < held_before.get(k, before) // width for k, t in held.items()):
                    bad["P10 a tenant's watermark fell between pages"].append(
                        (
                            name,
                            clock(r["t1"]),
                            r["a"],
                            rfc3339(before),
                            r["early"]["frontier"],
                            {
                                k: (rfc3339(held_before.get(k, before)), rfc3339(t))
                                for k, t in held.items()
                                if t // width < held_before.get(k, before) // width
                            },
                        )
                    )
                r["claim"] = frontier, held
    earlies = sorted(((r["t1"], *r["claim"]) for r in cell.pages if "claim" in r), key=itemgetter(0))
    seen: dict[str, list[tuple[float, int]]] = collections.defaultdict(list)
    when = [x[0] for x in earlies]
    for r in records:
        if r["k"] == "tenant":
            cell.count["P10 tenants' watermarks"] += 1
            cell.count["P10 of them ahead of the cell's"] += r["w"] > cell.published(r["t1"] + 0.5)
            least = max([cell.published(r["t0"])] + [w for t, w in seen[r["tenant"]] if t < r["t0"]])
            if i := bisect.bisect_left(when, r["t0"]):
                least = max(least, earlies[i - 1][2].get(r["tenant"], earlies[i - 1][1]) // width * width)
            if r["w"] < least:
                bad["P10 a tenant's watermark fell"].append(
                    (clock(r["t0"]), r["a"], r["tenant"], rfc3339(least), rfc3339(r["w"]))
                )
            seen[r["tenant"]].append((r["t1"], r["w"]))
            if places.get(r["c"]) is not None:
                claims.append((places[r["c"]], 0, {r["tenant"]: r["w"]}, ("query", clock(r["t1"]))))
        elif r["k"] == "held" and (at := places.get(r["m"]["to_cursor"])) is not None:
            cell.count["P10 manifests with held_tenants"] += 1
            claims.append(
                (at, micros(r["m"]["end"]), dict.fromkeys(r["m"]["held_tenants"], 0), ("manifest", clock(r["t1"])))
            )
            sums.append((at, micros(r["m"]["start"]), micros(r["m"]["end"]), r["m"]))
    lowest: dict[str, int] = {}
    i = len(cell.stream)
    for at, rest, listed, source in sorted(claims, key=lambda c: -c[0]):
        for e in cell.stream[at:i]:
            lowest[e["tenant"]] = min(e["t"], lowest.get(e["tenant"], M))
        i = min(i, at)
        for tenant in lowest if rest else listed:
            if lowest.get(tenant, M) < listed.get(tenant, rest):
                bad["P10 an event behind its tenant's watermark"].append(
                    (source, tenant, rfc3339(listed.get(tenant, rest)), rfc3339(lowest[tenant]))
                )
    so_far: dict[int, list[int]] = collections.defaultdict(lambda: [0, 0, 0])
    i = 0
    for at, start, end, said in sorted(sums, key=itemgetter(0)):
        for e in cell.stream[i:at]:
            s = so_far[e["t"] // width * width]
            s[:] = s[0] + 1, s[1] + ("rt" in e), s[2] + term(cell.keys[e["host"], e["epoch"]], e["seq"], e["t"])
        i = at
        events, moved, digest = (sum(so_far[w][k] for w in range(start, end, width)) for k in range(3))
        if [said["events"], said["moved"], int(said["digest"], 16)] != [events, moved, digest % M]:
            bad["P10 the sums of unsealed windows differ from the log"].append(
                (events, moved, {k: v for k, v in said.items() if k != "held_tenants"})
            )
    faults = [
        (r["t0"] - 1, r["t"] + 8)
        for r in cell.faults
        if not r["label"].startswith(("biller", "archive", "failover", "delivery"))
    ]
    faults += [(r["w"] / 1e6, r["t"] + 8) for r in cell.files["ops"] if r["k"] == "recovered"]
    for story in cell.stories.values():
        for t, g in story.moved:
            if not story.near(faults + story.breaks, t - 3, t + 3, 0):
                bad["P10 grants moved an event of a healthy host"].append((clock(t), g))
