"""Each line of each row and adjustment, against the billing rules as rules/ states them."""

from __future__ import annotations

import collections
from collections.abc import Iterator

from blackbox.judge.check import Check
from blackbox.judge.lines import Amount, amounts, differences
from blackbox.records import Record, is_reboots_note
from blackbox.rules.charges import Usage, usage
from blackbox.rules.stays import Event


def entries(tenant: str, events: list[Event], width: int, end: int) -> Iterator[tuple[Amount, int]]:
    """Bills one name again whenever a window brings it an event. What that changes in earlier windows is an adjustment."""
    starts = sorted({e.time // width * width for e in events if e.time < end})
    before = Usage()
    for start, next_start in zip(starts, starts[1:] + [end]):
        known = usage([e for e in events if e.time < start + width], width, next_start)
        for at in known.keys() | before.keys():
            window, dimensions, amount = at
            yield (tenant, max(window, start), None, dimensions, amount), known[at] - before[at]
            if window < start:
                yield (tenant, start, window, dimensions, amount), known[at] - before[at]
        before = known


def amounts_due(check: Check, streams: list[list[Record]], left_out: set[str]) -> collections.Counter[Amount]:
    names = collections.defaultdict(list)
    for c, stream in zip(check.cells, streams):
        for i, e in enumerate(stream):
            if e["tenant"] not in left_out:
                names[e["tenant"], e.get("sandbox", "")].append(Event(c.number, e, c.levels.get(i, 3)))
    due: collections.Counter[Amount] = collections.Counter()
    for (tenant, _), events in names.items():
        for at, amount in entries(tenant, events, check.width, max(check.ends.values())):
            due[at] += amount
    check.count["rules sandboxes billed again"] = len(names)
    return due


def judge_by_rules(check: Check) -> None:
    """A tenant is left out if it has a tracker's events, which are held to what really ran, or is listed as unresolved."""
    left_out = check.doubted | {e["tenant"] for c in check.cells for e in c.stream if "boot" in e and not is_reboots_note(e)}
    check.count["rules tenants left out"] = len(left_out)
    by_waiting = amounts_due(check, [c.stream for c in check.cells], left_out)
    for name in check.billers:
        due = amounts_due(check, check.streams[name], left_out) if name in check.streams else by_waiting
        billed = amounts(check.printed(name, "line") + check.printed(name, "adjustment line"), True)
        billed_here = {at: amount for at, amount in billed.items() if at[0] not in left_out}
        due_here = {at: amount for at, amount in due.items() if at[1] < check.ends[name]}
        check.count["rules amounts compared"] += len(billed_here)
        for at, got, wanted in sorted(differences(billed_here, due_here), key=str):
            kind = "a row" if at[2] is None else "an adjustment"
            check.bad[f"rules: {kind} differs from what they give"].append((name, at, f"billed {got}, due {wanted}"))
