"""What the manual says of single events, and of the sums of a window."""

from __future__ import annotations

from blackbox.records import Record, plain

M = 2**64  # the modulus of digests, which also stands for a time after all others
FIRST, TAKES, SKEW = "plimsoll.first_time", ("claim", "wake", "adopt"), 5.5
AMOUNTS = ("running_us", "vcpu_milli_us", "memory_mib_us")


def term(key: int, seq: int, us: int) -> int:
    x = (key + seq * 0x9E3779B97F4A7C15) % M ^ us
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % M
    x = (x ^ x >> 27) * 0x94D049BB133111EB % M
    return x ^ x >> 31


def content(e: Record) -> tuple[object, ...]:
    return (
        e["type"],
        e["tenant"],
        e["sandbox"],
        {k: int(v) for k, v in e.get("values", {}).items()},
        e.get("labels", {}).keys() - {FIRST} and {k: v for k, v in e["labels"].items() if k != FIRST},
        e.get("dimensions"),
        e.get("sizes"),
    )


def place(e: Record) -> int:
    """When it happened, by rule 1."""
    return int(e["t"] if e.get("clock_fault") else min(e["t"], e.get("rt", e["t"])))


def matches(q: Record, e: Record) -> bool:
    return all(e[k] == q[k] for k in ("host", "tenant", "sandbox") if k in q) and q.get("from", 0) <= e["t"] < q.get(
        "to", M
    )


def plain_prints(events: list[Record]) -> list[int]:
    """Each event's fingerprint, which is kept in the event for the next caller."""
    for e in events:
        if "plain" not in e:
            e["plain"] = plain(e)
    return [e["plain"] for e in events]
