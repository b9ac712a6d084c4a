"""The totals of a period equal its rows, as printed at the end."""

from __future__ import annotations

import collections
from collections.abc import Iterable

from blackbox.connection import NO_REPLY, NOT_SENT
from blackbox.judge.check import Check
from blackbox.judge.cutoff import complete_through
from blackbox.judge.lines import amounts, differences
from blackbox.judge.usage import by_tenant, total
from blackbox.records import Record, clock, micros, rfc3339
from blackbox.truth import Line

Total = dict[tuple[Line, str], int]


class Books:
    """One biller's rows and adjustments, or their lines, by tenant."""

    def __init__(self, check: Check, name: str, by_line: bool) -> None:
        kinds = ("line", "adjustment line") if by_line else ("row", "adjustment")
        self.rows, self.adjustments = (by_tenant(check.printed(name, k)) for k in kinds)
        self.by_line = by_line

    def billed(self, tenant: str, start: int, end: int) -> list[Record]:
        lo, hi = rfc3339(start), rfc3339(end)
        return [r for r in self.rows[tenant] if lo <= r["window_start"] < hi]

    def as_used(self, tenant: str, start: int, end: int, seen: str) -> Iterable[Total]:
        """Each total that the tenant has had since its windows were closed up to `seen`."""
        so_far = collections.Counter(total(self.billed(tenant, start, end), self.by_line))
        moves = sorted(amounts(self.adjustments[tenant], self.by_line).items(), key=lambda item: item[0][1])
        unseen = max(end, micros(seen))
        for (_, window, corrected, line, amount), v in moves:
            if window >= unseen:
                yield so_far
                unseen = window + 1
            so_far[line, amount] += v * ((start <= (corrected or 0) < end) - (start <= window < end))
        yield so_far


def judge_sum(check: Check, name: str, r: Record, books: Books, proven: dict[int, int]) -> None:
    start, end, as_used, printed = r["start"], r["end"], "--as-used" in r["flags"], by_tenant(r["printed"])
    asked = [flag.removeprefix("--tenant=") for flag in r["flags"] if flag.startswith("--tenant=")]
    check.count["sums " + ("as used" if as_used else "as billed")] += 1
    for tenant in printed.keys() | (asked or books.rows.keys()):
        got, rows = total(printed[tenant], books.by_line), books.billed(tenant, start, end)
        right = books.as_used(tenant, start, end, r["seen"]) if as_used else [total(rows, books.by_line)]
        events = [sum(int(x.get("events", 0)) for x in found) for found in (printed[tenant], rows)]
        check.count["sums tenants compared"] += bool(rows)
        if events[0] != events[1] or all(differences(got, due) for due in right):
            check.bad["sums: one differs from the rows"].append((name, clock(r["t"]), r["flags"], tenant, start, end))
    # As used, it is that of the latest window. For one tenant, the range's last window may still be open.
    most = end if as_used else proven[end]
    least = 0 if asked else proven[end]
    for x in r["printed"][:1]:
        if not least <= micros(x["complete_through"]) <= most:
            check.bad["sums: complete_through is not that of the windows"].append((name, clock(r["t"]), r["flags"], x))


def judge_days(check: Check, r: Record, books: Books) -> None:
    reply, days = r["reply"], r["reply"].get("days") or []
    through = min(r["end"], micros(reply.get("closed_through", rfc3339(0))))
    closed = total(books.billed(reply["tenant"], r["start"], through), True)
    wrong = differences(total(reply["closed"]["lines"], True), closed)
    both = reply["closed"]["lines"] + reply["open"]["lines"]
    wrong += differences(total([x for day in days for x in day["total"]["lines"]], True), total(both, True))
    for day in (day for day in days if micros(day["end"]) <= through):
        check.count["sums closed days"] += 1
        rows = books.billed(reply["tenant"], micros(day["start"]), micros(day["end"]))
        wrong += differences(total(day["total"]["lines"], True), total(rows, True))
    check.count["sums replies by day"] += 1
    if wrong:
        check.bad["sums: the days differ from the rows"].append((clock(r["t"]), reply["tenant"], wrong[:3]))


def judge_sums(check: Check) -> None:
    for name in check.billers:
        books = {by_line: Books(check, name, by_line) for by_line in (False, True)}
        proven = {micros(w["window_end"]): complete_through(w) for w in check.printed(name, "window")}
        for r in (r for r in check.gathered("sums-" + name) if r["t"] * 1e6 < check.ends[name]):
            if r["k"] == "sum" and r["end"] in proven:
                judge_sum(check, name, r, books["--lines" in r["flags"]], proven)
            elif r["k"] == "days" and r["s"] == 200:
                judge_days(check, r, books[True])
            elif r["k"] == "days" and r["s"] not in (NOT_SENT, NO_REPLY, 503):
                check.bad["sums: a good request was refused"].append((clock(r["t"]), r))
    if not check.count["sums tenants compared"]:
        check.bad["sums: none was compared, so the run shows nothing"].append("")
