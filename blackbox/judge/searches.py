"""Filtered reads, exports, lists of windows and the archive equal the log."""

from __future__ import annotations

import collections
from operator import itemgetter

from blackbox.judge.cell import Cell
from blackbox.judge.events import M, matches, plain_prints
from blackbox.judge.log import compare_window
from blackbox.records import Record, clock, micros, rfc3339


def judge_searches(cell: Cell) -> None:
    bad, width, retained = cell.bad, cell.width, bool(cell.files["laggard"])
    index = collections.defaultdict(list)
    for e in cell.stream:
        for k in ("tenant", e["tenant"]), ("sandbox", e["sandbox"]), ("window", e["t"] // width):
            index[k].append(e)

    def expected(q: Record, start: str | None, until: str | None) -> list[Record]:
        if "window" in q:
            q = q | {"from": micros(q["window"]), "to": micros(q["window"]) + width}
        lo, hi = cell.offsets[start] if start else 0, cell.offsets[until] if until else M
        if "sandbox" not in q and "from" in q and "to" in q:
            among = sorted(
                (e for w in range(q["from"] // width, q["to"] // width + 1) for e in index["window", w]),
                key=itemgetter("at"),
            )
        else:
            among = next((index[k, q[k]] for k in ("sandbox", "tenant") if k in q), cell.stream)
        return [e for e in among if lo <= e["at"] < hi and matches(q, e)]

    # A cell that was restored from its archive has only the archivers' --retain of its earlier log
    restored_from = max(
        (
            min(micros(r["as_of"]) - r["retain"] * 10**6 + width, min(e["t"] for e in cell.stream))
            for r in cell.files["ops"]
            if r["k"] == "restored"
        ),
        default=0,
    )
    recovered = any(r["k"] == "recovered" for r in cell.files["ops"])
    for r in cell.files["searcher"]:
        if r.get("resealed") and not recovered:
            bad["search: --resealed was asked for with no recovery"].append((clock(r["t0"]), r["q"]))
        if r["k"] == "refused":
            cell.count["search reads past retention"] += 1
            if not retained and not r["q"].get("from", M) < restored_from or r["err"]["code"] != "cursor_expired":
                bad["search: a read was wrongly refused"].append((clock(r["t0"]), r["q"], r["err"]))
        elif r["k"] == "export" and r["rc"]:
            cell.count["search exports that failed"] += 1
            if r["found"] is not None:
                bad["search: a failed export left its file"].append(r["said"])
            if not any(word in r["said"] for word in ("not sealed", "--resealed", "retention", "retain", "expired")):
                cell.notes["an export failed"].append((clock(r["t0"]), r["said"]))
        elif r["k"] in ("search", "export"):
            want = expected(r["q"], r["start"], r["until"])
            cell.count["search " + (f"exports as {r['form']}" if "form" in r else "filtered reads")] += 1
            cell.count["search events compared"] += len(want)
            if r["found"] != plain_prints(want):
                bad["search: a result differs from the log"].append(
                    (
                        clock(r["t0"]),
                        r.get("form", r.get("a")),
                        r["q"],
                        r["start"],
                        r["until"],
                        f"{len(r['found'] or ())} for {len(want)}",
                        r.get("said"),
                    )
                )
            elif any(
                n < len(want) and min(e["t"] for e in want[n:]) < w
                for n, w in r.get("marks", [])[:: max(1, len(r.get("marks", [])) // 10)]
            ):
                bad["search: an event behind a filtered page's watermark"].append((clock(r["t0"]), r["q"]))
        elif r["k"] == "windows":
            cell.count["search lists of windows"] += 1
            q, starts = r["q"], [micros(m["start"]) for m in r["listed"]]
            lo = q.get("from", starts[0] if retained and starts else M if retained else 0)
            due = {
                w
                for w, s in cell.sums.items()
                if s[0] and w + width <= r["w"] and w + width > lo and w < q.get("to", M)
            }
            if (
                starts != sorted(set(starts))
                or not due <= set(starts)
                or any(w + width <= q.get("from", 0) or w >= q.get("to", M) for w in starts)
            ):
                bad["search: a list of windows is wrong"].append(
                    (clock(r["t0"]), r["a"], q, [rfc3339(w) for w in sorted(due - set(starts))[:3]], starts[:3])
                )
            for w, m in zip(starts, r["listed"]):
                if (
                    m["sealed"] != (w + width <= r["w"])
                    and not m["sealed"]
                    or m["sealed"]
                    and cell.manifests.get(w, m) != m
                ):
                    bad["search: a listed manifest differs from the single one"].append(
                        (clock(r["t0"]), m, cell.manifests.get(w))
                    )
                elif m["sealed"]:
                    compare_window(bad, "manifest", m, w, [cell])


def judge_archive(cell: Cell) -> None:
    bad, width, records = cell.bad, cell.width, cell.files["archive"]
    for r in records:
        if r["k"] == "verify":
            cell.count["archive runs of verify"] += 1
            if r["rc"]:
                bad["archive: verify failed" + (" at the end" if r.get("last") else " beside the archivers")].append(
                    (clock(r["t0"]), r["said"])
                )
    archived = [r["m"] for r in records if r["k"] == "archived"]
    if not archived:
        bad["archive: it has no manifest"].append("")
        return
    starts = [micros(m["start"]) for m in archived]
    cell.count["archive windows"] = len(starts)
    first = min(starts) if cell.files["laggard"] else min(e["t"] for e in cell.stream) // width * width
    if len(set(starts)) != len(starts) or not {w for w, s in cell.sums.items() if s[0] and w >= first} <= set(starts):
        bad["archive: a window is missing or double"].append(
            [rfc3339(w) for w, s in cell.sums.items() if s[0] and w >= first and starts.count(w) != 1][:5]
        )
    for w, m in zip(starts, archived):
        compare_window(bad, "manifest", m, w, [cell])
    files, windows = (
        {r["name"].split("-")[0]: r["ev"] for r in records if r["k"] == "file"},
        collections.defaultdict(list),
    )
    for e in cell.stream:
        windows[e["t"] // width * width].append(e)
    for w in starts if files else []:
        cell.count["archive events compared"] += len(windows[w])
        if sorted(files.get(rfc3339(w)[:19].replace("-", "").replace(":", "") + "Z", [])) != sorted(
            plain_prints(windows[w])
        ):
            bad["archive: a file differs from the log"].append(rfc3339(w))
