"""`plimsoll adjust`: the cell keeps each order once, with the right amounts, and every biller lists it.

The other rules take these amounts out of the bills first, so they fail if a bill has one twice, or lacks it."""

from __future__ import annotations

import collections
import itertools
from operator import itemgetter

from blackbox import truth
from blackbox.judge.check import Check
from blackbox.judge.lines import amounts, differences
from blackbox.judge.usage import total
from blackbox.limits import MAX_SKEW
from blackbox.records import Record, clock, micros

Changes = dict[tuple[int | None, truth.Line, str], int]  # by the window that is corrected, the line and the amount


def changes(check: Check, amendment: str, sign: int = 1) -> Changes:
    return {at[2:]: sign * v for at, v in amounts(check.amended[amendment], True).items()}


def really_used(check: Check, order: Record) -> Changes:
    """What a void must take back."""

    def clipped(fact: Record) -> Record:
        is_inside = order["from"] <= fact["t"] < order["to"]
        return fact | {"t": min(max(fact["t"], order["from"]), order["to"]), "used": fact["used"] if is_inside else {}}

    hosts = [facts for c in check.cells for _, facts in c.named("truth-")]
    own = [[clipped(f) for f in facts if f["sandbox"] == order["sandbox"]] for facts in hosts]
    return {at: -v for at, v in truth.usage_by_line(own, check.width)[order["tenant"]].items()}


def judge_amounts(check: Check, order: Record, kept: Record) -> None:
    due: Changes
    if "undo" in order:
        kind, due = "undos", changes(check, order["undo"], -1)
    elif "credit" in order:
        kind, due = "credits", {(order["for"], truth.line(order["dimensions"]), k): -v for k, v in order["credit"].items()}
    else:
        kind, due = "voids", really_used(check, order)
    wrong = differences(changes(check, order["id"]), due)
    if kind == "voids" and wrong:
        listed = [[r for r in check.printed(name, "voided") if order["id"] in r["detail"]] for name in check.billers]
        if all(listed) or order["tenant"] not in check.exact["biller-a"]:
            check.count["amendments voids that late or lost events made inexact"] += 1
            return
    check.count[f"amendments {kind} compared"] += 1
    if wrong or kept["tenant"] != order["tenant"]:
        check.bad["amendments: one has the wrong amounts"].append((order, wrong[:3]))


def judge_orders(check: Check, kept: dict[str, Record]) -> None:
    tries = sorted((r for r in check.gathered("ops") if r["k"] == "adjust"), key=itemgetter("t"))
    recovered = max((r["t"] for r in check.gathered("ops") if r["k"] == "recovered"), default=0)
    saved: dict[str, Record] = {}  # each id's first try that exited 0, in the cell's last life
    for r in tries:
        order, first = r["order"], saved.get(r["order"]["id"])
        outcome = "refused" if r["refused"] else {0: "saved", None: "killed"}.get(r["rc"], "that failed")
        check.count["amendments commands " + outcome] += 1
        if r["rc"] == 0 and r["t0"] > recovered and saved.setdefault(order["id"], r)["order"] != order:
            check.bad["amendments: an id was accepted with other content"].append((first, r))
        if r["refused"] and first and first["order"] == order and first["t"] < r["t0"]:
            check.bad["amendments: a repeat was refused"].append((clock(r["t"]), order, r["said"]))
    for amendment in sorted(saved.keys() ^ kept.keys()):
        check.bad["amendments: one is lost, or is kept though it was refused"].append(amendment)
    for amendment in sorted(saved.keys() & kept.keys()):
        judge_amounts(check, saved[amendment]["order"], kept[amendment])
        if micros(kept[amendment]["due"]) / 1e6 > saved[amendment]["t"] + MAX_SKEW:
            check.bad["amendments: one is not on the next row"].append(kept[amendment])


def judge_rivals(check: Check, amendments: list[Record]) -> None:
    undone = [a["undoes"] for a in amendments if a.get("undoes")]
    for ids in undone, [a["id"] for a in amendments]:
        for amendment in (k for k, count in collections.Counter(ids).items() if count > 1):
            check.bad["amendments: one is kept or undone twice"].append(amendment)
    voids = [a["void"] | {"id": a["id"]} for a in amendments if "void" in a and a["id"] not in undone]
    for a, b in itertools.combinations(voids, 2):
        if a["sandbox"] == b["sandbox"] and a["from"] < b["to"] and b["from"] < a["to"]:
            check.bad["amendments: two voids cover the same time"].append((a, b))


def judge_amendments(check: Check) -> None:
    kept = {a["id"]: a for a in check.amendments}
    judge_orders(check, kept)
    judge_rivals(check, check.amendments)
    for r in (r for _, rs in check.cells[0].named("final-") for r in rs if r["k"] == "amendments"):
        if r["kept"] != check.amendments:
            check.bad["amendments: two replicas differ"].append(r["a"])
    for name in check.billers:
        listed = collections.defaultdict(list)
        for r in check.printed(name, "amendment"):
            listed[r["id"]].append(r)
        for amendment in listed.keys() | kept.keys():
            got, due = listed[amendment], check.amended[amendment]
            places = [{(r["tenant"], r["window_start"]) for r in found} for found in (got, due)]
            if places[0] != places[1] or differences(total(got, True), total(due, True)):
                check.bad["amendments: a biller lists one wrongly"].append((name, amendment, got))
    if not all(check.count[f"amendments {kind} compared"] for kind in ("credits", "voids", "undos")):
        check.bad["amendments: a kind was never compared, so the run shows nothing"].append("")
