"""Retention, changes of members, and processes that failed or were stuck."""

from __future__ import annotations

import itertools
from operator import itemgetter

from blackbox.judge.cell import Cell
from blackbox.records import clock, key, page_hash


def judge_retention(cell: Cell) -> None:
    """The laggard is registered, so nothing at or after its cursor may go, and nothing younger than --retain."""
    records = cell.files["laggard"]
    if not records:
        return
    at = cell.at
    newest = [0, *itertools.accumulate((cell.sent.get(key(e), 0) for e in cell.stream), max)]
    dropped = set()
    for r in records:
        if r["k"] == "registered":
            cell.count["retention cursors registered"] += 1
        elif r["k"] == "refused":
            what = "a manifest that it still needs" if "windows" in r["path"] else "its own cursor"
            cell.bad[f"retention: a registered reader was refused {what}"].append(
                (clock(r["t0"]), r["a"], r["path"], r["err"])
            )
        elif r["k"] == "peek":
            cell.count[
                "retention reads at the registered cursor"
                if r.get("own")
                else "retention reads behind it that were served"
            ] += 1
            i = cell.offsets[r["c"]]
            if r["h"] != page_hash(cell.prints[i : i + r["n"]]):
                cell.bad["retention: a read skipped events"].append(r)
        elif r["k"] == "gone":
            cell.count["retention reads behind it that had expired"] += 1
            if r["err"]["code"] != "cursor_expired" or r["c"] in ("", r["held"]):
                cell.bad["retention: a read was wrongly refused"].append(r)
        elif r["k"] == "oldest":
            cell.count["retention probes of the oldest event"] += 1
            i = at.get(tuple(r["first"]), 0)
            dropped.add(i)
            if i > cell.offsets[r["held"]]:
                cell.bad["retention: events after a registered cursor were dropped"].append(
                    (clock(r["t0"]), r["a"], i, cell.offsets[r["held"]])
                )
            if r["t1"] - newest[i] < records[0]["retain"]:
                cell.bad["retention: events younger than --retain were dropped"].append(
                    (clock(r["t0"]), r["a"], r["t1"] - newest[i])
                )
    cell.count.update({"retention events dropped": max(dropped), "retention points at which a log began": len(dropped)})
    if not max(dropped):
        cell.bad["retention: nothing was dropped, so the run shows nothing"].append("")


def judge_membership(cell: Cell) -> None:
    """Once a command has succeeded, the leader's list must show it. At the end, so must every member's."""
    ops = sorted((r for r in cell.files["ops"] if r["k"] == "operator" and r["args"][0] == "cell"), key=itemgetter("t"))
    statuses = [r for r in cell.files["poller"] if r["k"] == "status"]
    members = set()
    for i, r in enumerate(ops):
        changes = [later for later in ops[i + 1 :] if later["args"][1] in ("add", "remove", "recover")]
        following = min(changes + [{"t0": float("inf")}], key=itemgetter("t0"))
        flags, verb = dict(zip(r["args"][2::2], r["args"][3::2])), r["args"][1]
        if r["rc"]:
            cell.count["membership commands that failed, and were repeated"] += 1
            continue
        if verb == "init":
            members = set(flags["--store"].split(","))
        elif verb in ("add", "remove"):
            members = members | {flags["--replica"]} if verb == "add" else members - {flags["--replica"]}
            cell.count[f"membership {verb}s, to {len(members)} replicas"] += 1
            seen = [s for s in statuses if s["t"] < following["t0"]]
            term = max(s.get("term") or 0 for s in seen)
            for s in {s["a"]: s for s in seen}.values():
                if (
                    s["role"] == "leader"
                    and s["term"] == term
                    and following["t0"] > r["t"] + 2
                    and set(s["replicas"]) != members
                ):
                    cell.bad["membership: the leader lists other replicas"].append((clock(r["t"]), r["args"], s))
    ends = {rs[-1]["a"]: set(rs[-1]["replicas"]) for _, rs in cell.named("final-") if rs[-1]["k"] == "end"}
    cell.count["progress replicas read to the end"] = len(ends)
    if ends.keys() != members:
        cell.bad["progress: a replica could not be read to the end"].append(members ^ ends.keys())
    if any(listed != members for listed in ends.values()):
        cell.bad["membership: a replica ends with other members"].append((members, ends))


def judge_processes(cell: Cell) -> None:
    for r in cell.files["ops"]:
        if (
            r["k"] == "exited"
            and r["rc"] == 2
            and r["name"].startswith(("store", "agent", "tally", "rival", "archive", "deliver", "signer"))
        ):
            cell.bad["progress: a process panicked"].append((clock(r["t"]), r["name"], r["said"]))
        elif r["k"] == "exited":
            cell.notes["a process exited by itself: " + r["name"]].append((clock(r["t"]), r["rc"], r["said"]))
        elif r["k"] == "stuck":
            cell.bad["progress: something did not happen in time"].append((clock(r["t"]), r["name"], r["goal"]))
        elif r["k"] == "fault":
            cell.count["faults " + r["label"]] += 1
        elif r["k"] == "catalogs":
            cell.count["search catalogs at the end"] += r["files"]
            if any(f["label"] == "damage replica" for f in cell.faults) and not r["files"]:
                cell.bad["search: nothing was indexed, so the run shows nothing"].append("")
        elif r["k"] == "flood":
            cell.count[
                "flood faults that struck "
                + ("during fan-out" if r["copied"] and r["left"] > 300 else "outside fan-out")
            ] += 1
