"""Ways to spoil the records of the bills' followers and receivers, and of the paths that events take."""

import json
from collections.abc import Callable

from blackbox import truth
from blackbox.records import Record, Run, micros, rfc3339
from blackbox.selftest.spoil import bump, middle


def bill_page(f: Run, name: str, field: str = "rows") -> Record:
    return next(r for r in f[0][name] if r.get(field))


def never_streamed(f: Run, name: str) -> None:
    lost = middle(f[0][name], lambda r: r.get("rows"))["rows"][0]["id"]
    for r in f[0][name]:
        r["rows"] = [row for row in r.get("rows", ()) if row["id"] != lost]


def streamed_late(f: Run, name: str, again: bool) -> None:
    """The first row comes on the last page, either again or instead."""
    late = bill_page(f, name)["rows"][0]
    pages = [r for r in f[0][name] if r["k"] == "page"]
    for r in [] if again else pages:
        r["rows"] = [row for row in r["rows"] if row["id"] != late["id"]]
    pages[-1]["rows"].append(late)


def streamed_twice(f: Run, **changes: object) -> None:
    rows = bill_page(f, "stream")["rows"]
    rows.append(rows[0] | changes)


def closed_again_with_no_failover(f: Run) -> None:
    """A window that closed after the last failover shows another time at the end."""
    seen = [r["w"] for r in f[0]["billwatch-biller-a"] if r["k"] == "closed"]
    last = max(r["t"] for r in f[0]["ops"] if r["k"] == "commits lost")
    window = next(w for w in seen if micros(w["closed_at"]) > last * 1e6)
    window["closed_at"] = rfc3339(micros(window["closed_at"]) + 1)


def followed_twice(f: Run) -> None:
    readings = [r for r in f[0]["billwatch-biller-a"] if r["k"] == "followed"]
    readings[-1]["rows"].append(readings[0]["rows"][0])


def followed_twice_after_a_failover(f: Run, oldest: bool) -> None:
    """The last reading that repeats rows also repeats the run's oldest row, or else gives one of its own twice."""
    readings = [r["rows"] for r in f[0]["billwatch-biller-a"] if r["k"] == "followed"]
    rows = next(b for a, b in reversed(list(zip(readings, readings[1:]))) if any(row in b for row in a))
    rows.append(readings[0][0] if oldest else rows[0])


def closed_again_otherwise(f: Run) -> None:
    final = {r["r"]["window_start"]: r["r"] for r in f[0]["bills-biller-a"] if r["k"] == "window"}
    seen = (r for r in f[0]["billwatch-biller-a"] if r["k"] == "closed")
    bump(next(r for r in seen if final.get(r["w"]["window_start"], r["w"]) != r["w"]), "h")


def usage_replies(f: Run) -> list[Record]:
    return [r["reply"] for r in f[0]["usage"] if r["s"] == 200]


def usage_is_stale(f: Run) -> None:
    """Each reply claims a millisecond more than it has charged."""
    for reply in usage_replies(f):
        if reply.get("as_of"):
            reply["as_of"] = rfc3339(micros(reply["as_of"]) + 1000)


def busy_usage(f: Run) -> Record:
    unruly = [r for r in usage_replies(f) if not truth.kind(r["tenant"])]
    return middle(unruly, lambda r: r["closed"]["running_us"] and r["open"]["lines"])


def usage_misplaces_the_join(f: Run) -> None:
    reply = busy_usage(f)
    reply["closed_through"] = rfc3339(micros(reply["closed_through"]) - 2 * 10**6)


def webhook_loses(f: Run, want: Callable[[Record], object]) -> None:
    """An event that is first in a wanted request is never delivered."""
    lost = middle(f[0]["webhook"], lambda r: r["events"] and want(r))["events"][0]["id"]
    for r in f[0]["webhook"]:
        r["events"] = [e for e in r["events"] if e["id"] != lost]


def markers_hide_refusals(f: Run) -> None:
    for event in (e for r in f[0]["webhook"] for e in r["events"] if e["data"].get("refused")):
        event["data"]["refused"] = 0


def kafka_loses(f: Run, row: bool) -> None:
    """One partition lacks a row, or a marker."""

    def name(r: Record) -> tuple[int, str]:
        return r["partition"], json.loads(r["payload"])["id"]

    lost = name(next(r for r in f[0]["kafka"] if bool(r["key"]) == row))
    f[0]["kafka"][:] = [r for r in f[0]["kafka"] if name(r) != lost]


def meter_event(f: Run) -> Record:
    return next(r for r in f[0]["stripe"] if float(r["Form"]["payload[value]"][0]))


def never_counted(f: Run, counter: str) -> None:
    for r in (r for c in f for r in c["poller"]):
        r.pop(counter, None)


def joined_events(f: Run) -> list[Record]:
    """A page whose first event is from a joined host."""
    page: list[Record] = middle(f[0]["reader-0"], lambda r: r.get("ev") and r["ev"][0]["host"].startswith("web-"))["ev"]
    return page


def refuses_with_no_signer(f: Run) -> None:
    away = next(r for r in f[0]["ops"] if r["k"] == "signer away")
    writer = next(records for name, records in f[0].items() if name.startswith("writer-web-"))
    next(r for r in writer if r["k"] == "rep" and r["t0"] > away["t"] - 5).update(s=503, err={"code": "unavailable"})
