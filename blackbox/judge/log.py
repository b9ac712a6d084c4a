"""P2 to P8: order, paging, watermarks, leaving, windows and stalls."""

from __future__ import annotations

import bisect
import hashlib
import itertools
from operator import itemgetter

from blackbox.connection import NO_REPLY, NOT_SENT
from blackbox.judge.cell import Cell
from blackbox.judge.events import M, term
from blackbox.records import Findings, Record, Span, clock, micros, page_hash, rfc3339


def compare_window(bad: Findings, what: str, m: Record, start: int, cells: list[Cell]) -> None:
    """A manifest covers one cell, and a closed window sums them all."""
    events, moved, digest = map(sum, zip(*(c.sums[start] for c in cells)))
    if [m["events"], m["moved"], int(m["digest"], 16)] != [events, moved, digest % M]:
        bad[f"P7 a {what} differs from the events"].append((m, events, moved, "%016x" % (digest % M)))
    due = {
        p for c in cells for p, x in c.losses.items() if micros(x["from"]) < start + c.width and start < micros(x["to"])
    }
    if not due <= {(x["host"], x["epoch"]) for x in m["losses"]}:
        bad[f"P6 a {what} lacks its loss"].append(m)
    dropped = sorted(
        (x["host"], x["epoch"])
        for c in cells
        for x in c.drops
        if micros(x["from"]) < start + c.width and start < micros(x["to"])
    )
    if dropped != sorted((x["host"], x["epoch"]) for x in m.get("drops") or []):
        bad[f"P11 a {what} lists the wrong drops"].append((dropped, m))


def judge_order(cell: Cell) -> None:
    for e in cell.stream:
        p = e["host"], e["epoch"]
        if e["seq"] != cell.top.get(p, 0) + 1:
            cell.bad["P2 out of order"].append((p, cell.top.get(p, 0), e["seq"]))
        cell.top[p] = e["seq"]
    cell.count["P2 producers"] = len(cell.top)


def judge_paging(cell: Cell) -> None:
    told: dict[str, list[Record]] = {}  # the notices before each cursor
    for name, records in cell.named("reader-") + cell.named("laggard") + cell.named("final-"):
        at, w, last, notices = 0, 0, None, []
        for r in records:
            if r["k"] == "start":
                at, w, notices = cell.offsets.get(r.get("c", ""), 0), 0, told.get(r.get("c", ""), [])
            elif r["k"] == "err" and r["s"] not in (NOT_SENT, NO_REPLY, 503):
                cell.bad["P3 a good cursor was refused"].append((name, clock(r["t0"]), r))
            elif r["k"] == "page":
                if "h" in r and r["h"] != page_hash(cell.prints[at : at + r["n"]]):
                    cell.bad["P3 readers differ"].append((name, at, r))
                judge_gate(cell, name, r, at, len(r["ev"]) if "ev" in r else r["n"])
                at += len(r["ev"]) if "ev" in r else r["n"]
                notices = told[r["c"]] = notices + r["notices"]
                for c in {r["c"], r.get("until", r["c"])}:
                    if cell.offsets.setdefault(c, at) != at:
                        cell.bad["P3 a cursor names two places"].append((name, c, at, cell.offsets[c]))
                if r["w"] < w:
                    cell.bad["P4 backward between pages"].append((name, clock(r["t1"]), r["a"], w, r["w"]))
                w = r["w"]
                cell.marks.append((at, w, name))
                cell.count["P3 pages"] += 1
                cell.count["P3 pages from another replica than the last"] += r["a"] != last
                last = r["a"]
        if name != "laggard" and (at != len(cell.stream) or notices != cell.notices):
            cell.bad["P3 a reader ended elsewhere"].append((name, at, len(cell.stream)))


def judge_gate(cell: Cell, name: str, page: Record, at: int, n: int) -> None:
    """A read with no level is refused at, and only at, an event that needs one. Every reader is told the same level for an event."""
    events = cell.stream[at : at + n]
    usage = [e["type"] == "usage" or bool(e.keys() & {"sizes", "dimensions", "boot", "down"}) for e in events]
    cell.count["level pages " + page["gate"]] += 1
    if page["gate"] == "unstated" and any(usage) or page["gate"] == "refused" and usage[:1] == [False]:
        cell.bad["level: the gate is misplaced"].append((name, at, page["gate"], page["a"]))
    needed = max((3 if e.keys() & {"down", "tracker"} else 2 for e in events), default=1)
    if any(cell.levels.setdefault(i, page["level"]) != page["level"] for i in range(at, at + n)) or page["level"] < needed:
        cell.bad["level: a page has the wrong level"].append((name, at, page["level"], page["a"]))


def judge_watermarks(cell: Cell) -> None:
    cell.count["P4 watermark queries"] = len(cell.queries)
    pages = [r for _, rs in cell.named("reader-") for r in rs if r["k"] == "page"]
    seen = sorted((r["t1"], r["w"]) for r in cell.queries + pages)
    ends = [s[0] for s in seen]
    highs: list[int] = list(itertools.accumulate((s[1] for s in seen), max))

    def published(t: float) -> int:
        i = bisect.bisect_left(ends, t)
        return highs[i - 1] if i else 0

    cell.published = published
    earlier_life = max((r["w"] for r in cell.files["ops"] if r["k"] == "recovered"), default=0)
    for q in cell.queries:
        if q["w"] < max(published(q["t0"]), earlier_life):
            cell.bad["P4 a query went backward"].append((clock(q["t0"]), q["a"], q["w"], published(q["t0"])))
        if q["c"] in cell.offsets:
            cell.marks.append((cell.offsets[q["c"]], q["w"], "query"))
        if q["w"] / 1e6 > q["t1"] + 5:
            cell.bad["time: the watermark is over 5 s ahead of true time"].append(
                (clock(q["t1"]), round(q["w"] / 1e6 - q["t1"], 1))
            )
    lowest: list[int] = list(itertools.accumulate((e["t"] for e in reversed(cell.stream)), min))
    lowest.reverse()
    cell.count["P5 watermarks placed in the stream"] = len(cell.marks)
    for at, w, source in cell.marks:
        if at < len(lowest) and lowest[at] < w:
            cell.bad["P5 late event"].append((source, at, rfc3339(w), rfc3339(lowest[at])))
    if highs[-1] < cell.last_time * 1e6:
        cell.bad["progress: the watermark did not pass the last append"].append(
            (rfc3339(highs[-1]), clock(cell.last_time))
        )


def committed(cell: Cell, kind: str, host: str, epoch: int) -> Span:
    """A notice committed after the last query whose cursor was short of it began, and before a reader had it."""
    offset = 0
    for page in cell.pages:
        if any((x["kind"], x["host"], x["epoch"]) == (kind, host, epoch) for x in page["notices"]):
            return max((q["t0"] for q in cell.queries if cell.offsets.get(q["c"], M) < offset), default=0), page["t1"]
        offset += len(page["ev"])
    return 0, 0


def is_superseded(cell: Cell, host: str, epoch: int, by: float) -> bool:
    """Whether the epoch can have been ended by a change of --ack or by a new disk, as later appends show."""
    story = cell.stories[host]
    own = [(t0, t1, saved[0]) for s, t0, t1, saved, _ in cell.confirmed if s is story]
    enrolled_after, enrolled_by = committed(cell, "enrolled", host, epoch)
    fenced_after = committed(cell, "fenced", host, epoch)[0]

    def oldest_epoch_after(t: float) -> int:
        return min((landed_in for t0, _, landed_in in own if t0 > t), default=M)

    def was_destroyed(wiped: float) -> bool:
        return enrolled_after < wiped and epoch < oldest_epoch_after(wiped)

    def left_out_a_retry(wiped: float) -> bool:
        """A new disk ends its epoch to leave out a retry that the destroyed disk had landed, and only then answers that retry."""
        ended_after = max([fenced_after, wiped] + [t0 for t0, _, landed_in in own if landed_in == epoch])
        return wiped < enrolled_by and any(
            t0 < wiped and ended_after < t1 and landed_in < epoch and any(wiped < t < by for t in story.tries[t0])
            for t0, t1, landed_in in own
        )

    switched = any(t - 1 < by and epoch <= oldest_epoch_after(t) for t in story.switches)
    return (
        switched
        or story.disposable
        and any(t < by and (was_destroyed(t) or left_out_a_retry(t)) for t, _ in story.wipes)
    )


def was_overtaken(cell: Cell, host: str, epoch: int, page: Record, offset: int) -> bool:
    """Whether a journal leaves its epoch in this page, for a new one, because a copy had landed its events under a third.

    `offset` counts the events up to the page's end."""
    return any(
        e["at"] < offset and epoch < e["epoch"] < x["epoch"]
        for x in page["notices"]
        if (x["kind"], x["host"]) == ("enrolled", host)
        for e in cell.stories[host].carried[epoch]
    )


def judge_leaving(cell: Cell) -> None:
    asked = [r for r in cell.files["ops"] if r["k"] == "operator" and r["args"][0] == "host"]
    top = {}
    fenced = set()
    left = set()
    switched: set[tuple[str, int]] = set()
    offset = 0
    for page in cell.pages:
        offset += len(page["ev"])
        for e in page["ev"]:
            top[e["host"], e["epoch"]] = e["seq"]
            if (e["host"], e["epoch"]) in left:
                cell.bad["P6 an event after its producer left"].append(e)
        for x in page["notices"]:
            p = x["host"], x["epoch"]
            cell.count["P6 notices of kind " + x["kind"]] += 1
            if (
                x["kind"] == "enrolled"
                or x["kind"] == "fenced"
                and any((y["kind"], y["host"], y["epoch"]) == ("dropped", *p) for y in page["notices"])
            ):
                continue
            if x["kind"] == "dropped":  # drops() in landing.py judges its cause
                left.add(p)
                if x["drop"]["landed_seq"] != top.get(p, 0):
                    cell.bad["P11 a drop has the wrong landed_seq"].append(x)
                continue
            if (
                x["kind"] == "fenced"
                and x.get("by") == x["host"]
                and cell.stories[x["host"]].fresh_starts(page["t1"]) > sum(q[0] == p[0] for q in switched)
                and is_superseded(cell, x["host"], x["epoch"], page["t1"])
            ):
                switched.add(p)
            if x["kind"] == "fenced" and x.get("by") == x["host"] and was_overtaken(cell, *p, page, offset):
                cell.count["P6 epochs ended because a copy had landed their next event"] += 1
                fenced.add(p)
                continue
            verbs = {
                "lost": ["declare-lost"],
                "retired": ["adopt", "retire"],
                "fenced": ["adopt", "retire", "declare-lost"],
            }[x["kind"]]
            if (
                not any(
                    r["args"][1] in verbs
                    and r["t0"] - 1 < page["t1"]
                    and any(a.split("/")[-1].split(".")[0] == p[0] for a in r["args"])
                    for r in asked
                )
                and not (x["kind"] == "retired" and p[0] in cell.copied)
                and not (p in switched and x["kind"] != "lost")
            ):
                cell.bad["P6 left or fenced with no operator" + ", by itself" * (x.get("by") == x["host"])].append(x)
            if x["kind"] == "fenced":
                fenced.add(p)
                continue
            left.add(p)
            if x["kind"] == "retired" and (
                p not in fenced and p[0] not in cell.copied or top.get(p, 0) < cell.last_saved.get(p, 0)
            ):
                cell.bad["P6 retired unfenced, or before its journal landed"].append(
                    (x, top.get(p), cell.last_saved.get(p))
                )
            if x["kind"] == "lost" and x["loss"]["landed_seq"] != top.get(p, 0):
                cell.bad["P6 a loss has the wrong landed_seq"].append(x)


def judge_windows(cell: Cell) -> None:
    manifests = [
        r
        for _, rs in cell.named("poller") + cell.named("laggard") + cell.named("final-")
        for r in rs
        if r["k"] == "manifest"
    ]
    cell.width = width = micros(manifests[0]["m"]["end"]) - micros(manifests[0]["m"]["start"])
    cell.keys = keys = {p: int.from_bytes(hashlib.sha256(("%s/%d" % p).encode()).digest()[:8], "big") for p in cell.top}
    ranges: dict[int, list[int]] = {}
    first: dict[int, Record] = {}
    for i, e in enumerate(cell.stream):
        start = e["t"] // width * width
        s = cell.sums[start]
        s[0] += 1
        s[1] += "rt" in e
        s[2] = (s[2] + term(keys[e["host"], e["epoch"]], e["seq"], e["t"])) % M
        ranges.setdefault(start, [i, i])[1] = i
    for r in manifests:
        m, start = r["m"], micros(r["m"]["start"])
        if not m["sealed"]:
            if cell.published(r["t0"]) >= start + width:
                cell.bad["P7 not sealed behind the watermark"].append(r)
            continue
        cell.count["P7 sealed manifests read"] += 1
        if first.setdefault(start, m) != m:
            cell.bad["P7 a sealed window changed"].append((first[start], r))
        compare_window(cell.bad, "manifest", m, start, [cell])
        if start in ranges and not (
            cell.offsets.get(m["from_cursor"], 0) <= ranges[start][0]
            and ranges[start][1] < cell.offsets.get(m["to_cursor"], M)
        ):
            cell.bad["P7 a manifest's cursors leave events out"].append(m)
    cell.count["P7 sealed windows"] = len(first)
    cell.manifests = first


def judge_stalls(cell: Cell) -> None:
    """A watermark that has stood for 4.5 s must name, first, a producer at the watermark, with a reason and a remedy."""
    since: dict[int, float] = {}
    last = {q["w"]: q["t0"] for q in sorted(cell.queries, key=itemgetter("t0"))}
    for q in cell.queries:
        if q["t0"] - since.setdefault(q["w"], q["t1"]) > 4.5:
            cell.count["P8 queries during a stall"] += 1
            if q.get("troubles"):
                cell.count["P8 stalls put down to the cell's clocks"] += 1
            elif not q["by"] or q["by"][0][2] > q["w"]:
                cell.bad["P8 a stall names nobody"].append((clock(q["t0"]), q["by"][:2]))
            elif q["by"][0][3] == "healthy" and last[q["w"]] - q["t1"] < 1:
                cell.count["P8 of them in its last second, with a host that had just come back"] += 1
            elif q["by"][0][3] == "healthy" or not q["by"][0][4]:
                cell.bad["P8 a stall gives no reason"].append(
                    (clock(q["t0"]), round(q["t0"] - q["w"] / 1e6, 1), q["by"][:2])
                )
