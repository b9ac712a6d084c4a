"""Times and fingerprints, as the clients record them and the judge compares them."""

from __future__ import annotations

import calendar
import json
import struct
import time
import zlib
from collections.abc import Callable, Iterator, Sequence
from typing import Any

Record = dict[str, Any]  # a JSON object. In a file of records, its field "k" says which kind it is.
Files = dict[str, list[Record]]  # one cell's records, by the name of their file
Run = list[Files]  # every cell's records
Log = Callable[..., object]  # writes its keyword arguments as one record
Span = tuple[float, float]  # from and to, in seconds of true time
Findings = dict[str, list[object]]  # the evidence for each complaint

PROBE_TENANT = "probe"  # of every event that a probe sends

_seconds: dict[str, int] = {}


def micros(text: str) -> int:
    """RFC 3339 in UTC with six decimals, as the API gives it, to microseconds."""
    head = text[:19]
    s = _seconds.get(head)
    if s is None:
        s = _seconds[head] = calendar.timegm(time.strptime(head, "%Y-%m-%dT%H:%M:%S")) * 10**6
    return s + int(text[20:26])


def rfc3339(us: int) -> str:
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(us // 10**6)) + ".%06dZ" % (us % 10**6)


def clock(t: float) -> str:
    return rfc3339(int(t * 1e6))[11:21]


def slim(event: Record) -> Record:
    """A flood's padding is recorded as its checksum."""
    pad = event.get("labels", {}).get("pad", "")
    return dict(event, labels=event["labels"] | {"pad": "%08x" % zlib.crc32(pad.encode())}) if len(pad) > 8 else event


def is_reboots_note(event: Record) -> bool:
    """Whether the journal saved it, for a sandbox that a reboot had ended."""
    return event.get("type") == "note" and "down" in event


def key(event: Record) -> str:
    """What the writer called it. A host that may keep its ids local sends each as a label too."""
    if event.get("tenant", "").startswith("tracked-"):  # a tracker names its own events
        return f"tracker {event['host']}/{event['epoch']}/{event['seq']}"
    if event.get("tenant") == PROBE_TENANT:
        return f"probe {event['host']}/{event['epoch']}/{event['seq']}"
    if is_reboots_note(event):
        return f"reboot {event['host']}/{event['epoch']}/{event['seq']}"
    return str(event.get("labels", {}).get("k") or event.get("id"))


def fingerprint(event: object) -> int:
    return zlib.crc32(json.dumps(event, sort_keys=True).encode())


def row_print(row: Record) -> int:
    return fingerprint({k: v for k, v in row.items() if k != "commit_number"})


def plain(e: Record) -> int:
    """A fingerprint of what every format has of an event."""
    e = slim(e)
    return fingerprint(
        [
            e["host"],
            int(e["epoch"]),
            int(e["seq"]),
            e.get("id") or "",
            e["type"],
            e["tenant"],
            e["sandbox"],
            e["time"],
            e.get("reported_time") or "",
            bool(e.get("clock_fault")),
            {k: int(v) for k, v in (e.get("values") or {}).items()},
            e.get("labels") or {},
            {k: int(v) for k, v in (e.get("sizes") or {}).items()},
            e.get("dimensions") or {},
            bool(e.get("guessed")),
        ]
    )


def page_hash(prints: Sequence[int]) -> int:
    return zlib.crc32(struct.pack("<%dI" % len(prints), *prints))


def lines(path: str) -> Iterator[Record]:
    """The records of a file. A line torn by a kill is skipped."""
    with open(path, "rb") as f:
        for line in f:
            try:
                yield json.loads(line)
            except ValueError:
                pass
