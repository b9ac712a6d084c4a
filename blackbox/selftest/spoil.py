"""Ways to spoil a sound record. Each takes every cell's records, and the billers' are with the first cell's."""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

from blackbox import truth
from blackbox.records import Files, Record, Run, key, micros, rfc3339


def middle(records: list[Record], want: Callable[[Any], object]) -> Record:
    """A wanted record, by preference one from when the run was well under way."""
    third = len(records) // 3
    return next(r for r in records[third:] + records[:third][::-1] if want(r))


def of_kind(records: list[Record], k: str, **fields: object) -> Record:
    return middle(records, lambda r: r["k"] == k and all(r.get(name) == v for name, v in fields.items()))


def bump(d: Any, k: int | str, by: int = 1) -> None:
    d[k] = int(d[k]) + by


def page(f: Run) -> Record:
    return middle(f[-1]["reader-0"], lambda r: len(r.get("ev", ())) > 3)


def closes_early(f: Run) -> None:
    """A window is seen closed just before the last query that finds it unsealed."""
    closed = of_kind(f[0]["billwatch-biller-a"], "closed")
    end = micros(closed["w"]["window_end"])
    closed["t"] = max(q["t0"] for q in f[0]["poller"] if q["k"] == "wm" and q["w"] < end) - 0.001


def late(f: Run) -> None:
    p, records = page(f), f[-1]["reader-0"]
    before = [r for r in records[: records.index(p)] if r["k"] == "page"][-1]
    p["ev"][0]["time"] = rfc3339(before["w"] - 1)


def swap(f: Run) -> None:
    p = middle(f[-1]["reader-0"], lambda r: len(r.get("ev", ())) > 1 and r["ev"][0]["host"] == r["ev"][1]["host"])
    p["ev"][:2] = p["ev"][1::-1]


def silent(f: Run) -> None:
    for q in f[0]["poller"] + f[1]["poller"]:
        q["by"] = []


def row(f: Run, tenant: str = "t") -> Record:
    return printed(f, "row", lambda r: r["tenant"].startswith(tenant) and r["values"].get("net_bytes"))


def window(f: Run) -> Record:
    return middle([r["r"] for r in f[0]["bills-biller-a"] if r["k"] == "window"], lambda r: r["events"])


def unbill(f: Run, printed: Record) -> None:
    f[0]["bills-biller-a"][:] = [r for r in f[0]["bills-biller-a"] if r["r"] is not printed]


def one_cell_only(f: Run) -> None:
    w = window(f)
    m = next(
        r["m"]
        for r in f[0]["poller"]
        if r["k"] == "manifest" and r["m"]["sealed"] and r["m"]["start"] == w["window_start"]
    )
    w.update({k: m[k] for k in ("events", "moved", "digest")})


def misdirected(f: Run) -> None:
    r = row(f, "handed")
    r["tenant"] = "still-x"


def ran_longer(f: Run) -> None:
    bump(middle(f[1]["truth-h2"], lambda r: r["tenant"].startswith("failover") and not r["id"]), "t")


def adjusted(f: Run) -> None:
    """An amount is billed in a later row than its own, and no adjustment says so."""
    early = row(f, "still")
    later = next(
        r["r"]
        for r in f[0]["bills-biller-a"]
        if r["k"] == "row" and r["r"]["tenant"] == early["tenant"] and r["r"] is not early
    )
    bump(early, "running_us", -1000)
    bump(later, "running_us", 1000)


def early(f: Run) -> Record:
    return middle([r["early"] for c in f for r in c["reader-0"] if "early" in r], lambda r: r.get("held_tenants"))


def none_held(f: Run) -> None:
    for r in f[0]["reader-0"] + f[1]["reader-0"]:
        r.get("early", {}).pop("held_tenants", None)


def granted_take(f: Run) -> None:
    """It lands later than its append said."""
    for i, r in enumerate(records := f[1]["writer-h1"]):
        if r["k"] == "req" and r["ev"][0]["type"] == "claim" and not r.get("invalid"):
            reply: Record = next((x for x in records[i : i + 50] if x["k"] == "rep" and x["r"] == r["r"]), {})
            if reply.get("s") == 200:
                reply["saved"][0][2] -= 1


def healthy_renew(f: Run) -> float:
    """It lands later than its append said. Returns when that was sent."""
    records = f[1]["writer-h1"]
    asked = middle(
        records,
        lambda r: r["k"] == "req" and r["ev"][0]["type"] == "renew" and not r.get("invalid") and "hold" not in r,
    )
    reply: Record = next(r for r in records if r["k"] == "rep" and r["r"] == asked["r"] and r["s"] == 200)
    reply["saved"][0][2] -= 1
    return float(reply["t0"])


def moved_without_grants(f: Run) -> None:
    """The same renew, 5 s after a start with no --grants, on a host that was connected."""
    sent = healthy_renew(f)
    start = next(r for r in f[1]["ops"] if r["k"] == "started" and r["name"] == "agent-h1")
    f[1]["ops"].append(start | {"t": sent - 5, "flags": [x for x in start["flags"] if x != "--grants"]})


def hold_misreported(f: Run) -> None:
    """Just after a start, a held event is said to have happened before its hold was asked for."""
    records = f[1]["writer-h1"]
    asked = middle(records, lambda r: r["k"] == "req" and "hold" in r)
    next(r for r in records if r["k"] == "rep" and r["r"] == asked["r"] and r["s"] == 200)["saved"][0][3] = 1
    next(e for p in f[1]["reader-0"] for e in p.get("ev", ()) if key(e) == asked["ev"][0]["id"])["reported_time"] = (
        rfc3339(int(asked["hold_t"] * 1e6) - 1000)
    )
    f[1]["ops"].append(
        next(r for r in f[1]["ops"] if r["k"] == "started" and r["name"] == "agent-h1") | {"t": asked["hold_t"] - 0.1}
    )


def charged_to_cleanup(f: Run) -> None:
    tenants = truth.cleared_up_late([facts for c in f for name, facts in c.items() if name.startswith("truth-")])
    bump(
        next(r["r"] for r in f[0]["bills-biller-a"] if r["k"] == "row" and r["r"]["tenant"] in tenants),
        "running_us",
        1000,
    )


def reply_of(f: Run, want: Callable[[Any], object]) -> list[int]:
    result: list[int] = middle(f[1]["writer-h1"], lambda r: r["k"] == "rep" and r["s"] == 200 and want(r["saved"][0]))[
        "saved"
    ][0]
    return result


def found(f: Run, k: str) -> Record:
    return middle(f[1]["searcher"], lambda r: r["k"] == k and len(r.get("found") or r.get("listed") or ()) > 2)


def dropped_ahead(f: Run) -> None:
    r = of_kind(f[1]["laggard"], "oldest")
    r["first"] = [[p for p in f[1]["reader-0"] if p.get("ev")][-1]["ev"][0][k] for k in ("host", "epoch", "seq")]


def dropped_young(f: Run) -> None:
    f[1]["laggard"][0]["retain"] = 3600


def refused(path: str) -> Callable[[Run], None]:
    return lambda f: f[1]["laggard"].append(
        {"k": "refused", "t0": 0, "a": "", "path": path, "err": {"code": "cursor_expired"}}
    )


def never_dropped(f: Run) -> None:
    for r in f[1]["laggard"]:
        if r["k"] == "oldest":
            r["first"] = []


def never_added(f: Run) -> None:
    for r in f[0]["poller"]:
        if r.get("replicas"):
            r["replicas"] = r["replicas"][:3]


def last_read(f: Run) -> list[Record]:
    return next(records for name, records in f[0].items() if name.startswith("final-"))


def events(f: Run) -> list[Record]:
    return [e for c in f for p in c["reader-0"] for e in p.get("ev", ())]


def misplace(f: Run, marked: bool, by: Callable[[int], int]) -> None:
    """An event with its daemon's time is billed too early, while its host's clock is wrong. `by` is given the clock's error."""
    for c in f:
        landed = {key(e): e for e in events([c])}
        for r in (
            r
            for name in list(c)
            if name.startswith("writer-")
            for r in c[name]
            if r["k"] == "req" and not r.get("invalid")
        ):
            for sent, wrong in zip(r["ev"], r.get("wrong", ())):
                if (
                    wrong < 0
                    and truth.kind(sent["tenant"])
                    and sent["type"] == "renew"
                    and (e := landed.get(sent["id"]))
                ):
                    f[0]["bills-biller-a"][:] = [
                        x for x in f[0]["bills-biller-a"] if x["k"] != "unresolved" or x["r"]["sandbox"] != e["sandbox"]
                    ]
                    e.update(
                        reported_time=rfc3339(micros(sent["time"]) + (by(wrong) - wrong) * 10**6),
                        clock_fault=False,
                        guessed=marked,
                    )
                    return
    raise StopIteration


def printed(f: Run, k: str, want: Callable[[Any], object] = lambda r: True, biller: str = "biller-a") -> Record:
    return middle([r["r"] for r in f[0]["bills-" + biller] if r["k"] == k], want)


def guess_is_billed(f: Run) -> None:
    tenants = {e["tenant"] for e in events(f) if e.get("guessed") and truth.kind(e["tenant"])}
    for r in {
        r["r"]["tenant"]: r["r"] for r in f[0]["bills-biller-a"] if r["k"] == "row" and r["r"]["tenant"] in tenants
    }.values():
        bump(r, "running_us", 2 * 10**6)


def true_line(f: Run, k: str = "line") -> Record:
    return printed(f, k, lambda r: r["tenant"].startswith("still") and r["dimensions"] and r["sizes_us"].get("gpu"))


def unruly_line(f: Run, k: str = "line") -> Record:
    return printed(f, k, lambda r: not truth.kind(r["tenant"]) and r["running_us"])


def drop(f: Run) -> tuple[Files, Record, Record]:
    """(a cell's records, the page that has a drop, the drop)"""
    return next(
        (c, p, x["drop"])
        for c in f
        for p in c["reader-0"]
        for x in p.get("notices", ())
        if x["kind"] == "dropped" and x["drop"]["landed_seq"]
    )


def last_confirmed(f: Run) -> tuple[Files, Record]:
    """(a cell's records, the last reply that a dropped epoch gave)"""
    c, _, x = drop(f)
    return c, max(
        (
            r
            for r in c["writer-" + x["host"]]
            if r["k"] == "rep" and r["s"] == 200 and r["saved"][0][0] == x["epoch"] and not r["saved"][0][4]
        ),
        key=lambda r: int(r["saved"][0][1]),
    )


def lost_with_the_disk(f: Run) -> None:
    (c, reply), host = last_confirmed(f), drop(f)[2]["host"]
    for p in c["reader-0"]:
        if "ev" in p:
            p["ev"] = [e for e in p["ev"] if [e["host"], e["epoch"], e["seq"]] != [host, *reply["saved"][-1][:2]]]


def requests(c: Files, host: str, confirmed: bool) -> list[Record]:
    """A host's valid requests with no hold, which did or did not ever succeed."""
    records = c["writer-" + host]
    succeeded = {r["r"] for r in records if r["k"] == "rep" and r["s"] == 200}
    valid = (r for r in records if r["k"] == "req" and "hold" not in r and not r.get("invalid"))
    return [r for r in valid if (r["r"] in succeeded) == confirmed]


def future_time_forgotten(f: Run, confirmed: bool) -> None:
    """An event was in fact dated 90 s ahead, and has no label that says so. If it was confirmed, a drop moved it."""
    for c in f:
        landed = {key(e): e for e in events([c])}
        for sent in (e for h in ("h2", "h3") for r in requests(c, h, confirmed) for e in r["ev"] if "time" not in e):
            if e := landed.get(sent["id"]):
                if not confirmed or micros(e["time"]) - micros(e.get("reported_time", e["time"])) > 2 * 10**6:
                    sent.update(time=rfc3339(micros(e["time"]) + 90 * 10**6))
                    return
    raise StopIteration


def skipped_by_commit(f: Run, newest: bool) -> None:
    """The follower misses its first row, or the newest row of a window that it knew to be closed."""
    readings = [r for r in f[0]["billwatch-biller-a"] if r["k"] == "followed"]
    billed_to = max(micros(r["r"]["window_end"]) for r in f[0]["bills-biller-a"] if r["k"] == "window")
    end = min(billed_to, max(micros(r["whole"]) for r in readings if r["whole"]))
    reading, skipped = [(r, x) for r in readings for x in r["rows"] if x[0] < end][-1 if newest else 0]
    reading["rows"].remove(skipped)


def fences_its_newest_epoch(f: Run) -> None:
    """A host that once got a new disk fences the epoch that it has been using since."""
    c, host = next((c, r["hosts"][0]) for c in f for r in c["ops"] if r["k"] == "wipe")
    epoch = max(e["epoch"] for e in events([c]) if e["host"] == host)
    last_page = [r for r in c["reader-0"] if r["k"] == "page"][-1]
    last_page["notices"].append({"kind": "fenced", "host": host, "epoch": epoch, "by": host})


def fences_an_unused_epoch(f: Run) -> None:
    """A new disk fences an epoch that has confirmed nothing. It had answered its only retry long before."""
    fences_its_newest_epoch(f)
    c, wipe = next((c, r) for c in f for r in c["ops"] if r["k"] == "wipe")
    host = wipe["hosts"][0]
    epoch = max(e["epoch"] for e in events([c]) if e["host"] == host)
    wiped = max(r["t"] for r in c["ops"] if r["k"] == "wipe" and r["hosts"] == [host])
    replies = [r for r in c["writer-" + host] if r["k"] == "rep" and r["s"] == 200]
    [r for r in replies if r["t1"] < wiped and not r["saved"][0][4]][-1]["t1"] = wiped + 0.001
    for r in replies:
        if r["saved"][-1][0] == epoch:
            r.update(s=500, err={"code": "internal"})
    c["ops"].append(wipe | {"t": wiped})  # so that the count of its new disks allows one more fence


def copy_fences_its_original(f: Run) -> None:
    """The first epoch to begin after a journal was copied ends the one before it."""
    c, host, p, epoch = next(
        (c, x["host"], p, x["epoch"])
        for c in f
        for copy in c["ops"]
        if copy["k"] == "copy_journal"
        for p in c["reader-0"]
        if p["k"] == "page" and p["t1"] > copy["t"]
        for x in p["notices"]
        if x["kind"] == "enrolled" and x["host"] in copy["hosts"]
    )
    p["notices"].append({"kind": "fenced", "host": host, "epoch": epoch - 1, "by": host})
    c["ops"] = [r for r in c["ops"] if r["k"] != "operator" or r["args"][0] != "host"]  # which might excuse that


def guessed_after_a_step_back(f: Run, ago: float = 2, was: int = 1, now: int = 0) -> None:
    """An event is marked, so many seconds after its host's clock went from one error to another."""
    e = page(f)["ev"][0]
    e["guessed"], t = True, micros(e.get("reported_time", e["time"])) / 1e6
    steps = (t - ago - 10, was), (t - ago, now)
    f[-1]["ops"] += [{"k": "offset", "hosts": [e["host"]], "t": at, "args": [by]} for at, by in steps]


def size_unknown(f: Run) -> None:
    """The bill lists an adopt with no size, although its whole history is known."""
    e = middle(events(f), lambda e: e["type"] == "adopt" and "vcpu_milli" not in e.get("values", {}))
    list_as_unknown(f, e)


def list_as_unknown(f: Run, e: Record) -> None:
    start = rfc3339(micros(e["time"]) // (2 * 10**6) * (2 * 10**6))
    entry = e | {"reason": "unknown_size", "detail": "stays: 1", "window_start": start, "for_window_start": start}
    f[0]["bills-biller-a"].append({"k": "unresolved", "r": entry})


def listed_as_forgotten(f: Run) -> None:
    """A sandbox is listed in the window of its punctual claim, which would excuse its tenant's total."""
    claim = middle(
        events(f), lambda e: e["tenant"][:5] == "still" and e["type"] == "claim" and "reported_time" not in e
    )
    list_as_unknown(f, claim)
    f[0]["bills-biller-a"][-1]["r"]["reason"] = "forgotten"


def never_forgets(f: Run) -> None:
    f[0]["bills-biller-a"][:] = [r for r in f[0]["bills-biller-a"] if r["k"] != "unexplained"]


def keeps_its_locks(f: Run) -> None:
    """The lane freezes a biller only if time allows, so this adds the whole record."""
    f[0]["ops"].append({"k": "frozen", "hosts": [], "biller": "biller-a", "t0": 0, "t": 40, "session_ended": None})


def local_host_dropped(f: Run) -> None:
    for r in drop(f)[0]["ops"]:
        r["flags"] = [x for x in r.get("flags", ()) if x != "--ack=landed"]


def no_host_failed(f: Run) -> None:
    for c in f:
        c["ops"][:] = [r for r in c["ops"] if r["k"] != "fault" or r["label"].startswith("replica")]


def never_dropped_host(f: Run) -> None:
    for c in f:
        for r in (r for r in c["ops"] if r["k"] == "silent"):
            for q in (q for q in c["poller"] if q["k"] == "wm" and r["t0"] < q["t0"] < r["t0"] + 7):
                q["by"].append([r["hosts"][0], r["epoch"], q["w"], "unreachable", True, None])


def closed_late(f: Run) -> None:
    away = next(r for r in f[0]["ops"] if r["k"] == "closer away")
    for r in f[0]["bills-biller-a"]:
        if r["k"] == "window" and micros(r["r"]["closed_at"]) > away["t0"] * 1e6:
            r["r"]["closed_at"] = rfc3339(micros(r["r"]["closed_at"]) + 4 * 10**6)


def keeps_the_vote(f: Run) -> None:
    for r in f[0]["poller"]:
        if r.get("role") == "spare":
            r["role"] = "follower"


def lands_late(f: Run) -> None:
    for r in f[0]["writer-h4"]:
        if r["k"] == "rep":
            r["t1"] -= 3
