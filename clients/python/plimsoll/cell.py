"""Reads a cell."""

import hashlib
import ssl
import time
import urllib.parse
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from datetime import datetime
from typing import Any

from .events import Event, from_micros, micros
from .transport import RETRY_PAUSE, Error, call

_POLL_SECONDS = 5


@dataclass(frozen=True)
class Page:
    """Every event before watermark is on this page or an earlier one."""

    events: list[Event]
    notices: list[dict[str, Any]]
    cursor: str
    watermark: datetime


@dataclass(frozen=True)
class Window:
    """A complete window, whose events match its manifest. See docs/readers.md on losses and moved events."""

    start: datetime
    end: datetime
    events: list[Event]
    losses: list[dict[str, Any]]


def _term(event: Event) -> int:
    """What one event adds to its window's digest."""
    key = int.from_bytes(hashlib.sha256(f"{event['host']}/{event['epoch']}".encode()).digest()[:8], "big")
    x: int = (key + event["seq"] * 0x9E3779B97F4A7C15) % 2**64 ^ micros(event["time"])
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    x = (x ^ x >> 27) * 0x94D049BB133111EB % 2**64
    return x ^ x >> 31


class Cell:
    """Tries each replica in turn for patience seconds, and keeps to the cell that answers first."""

    def __init__(self, replicas: Sequence[str], tls: ssl.SSLContext | None = None, patience: float = 60) -> None:
        if isinstance(replicas, str) or not replicas:
            raise ValueError("replicas must be a list of host:port")
        self._replicas = list(replicas)
        self._tls = tls
        self._patience = patience
        self._headers: dict[str, str] = {}

    def _get(self, path: str) -> Any:
        deadline = time.monotonic() + self._patience
        while True:
            try:
                reply, headers = call(self._replicas[0], self._tls, "GET", path, None, self._headers, 3 * _POLL_SECONDS)
            except Error as failure:
                if failure.code not in ("unavailable", "internal") or time.monotonic() > deadline:
                    raise
                self._replicas = self._replicas[1:] + self._replicas[:1]
                time.sleep(RETRY_PAUSE)
                continue
            self._headers = {"Plimsoll-Cell": headers["Plimsoll-Cell"]}
            return reply

    def pages(self, cursor: str | None = None) -> Iterator[Page]:
        """Follows the cell for ever, from a cursor or from the oldest retained event."""
        while True:
            query = {"limit": "10000", "wait": f"{_POLL_SECONDS}s"} | ({"cursor": cursor} if cursor else {})
            reply = self._get("/v1/events?" + urllib.parse.urlencode(query))
            for event in reply["events"]:  # large integers come as strings
                event["seq"] = int(event["seq"])
                event["values"] = {name: int(amount) for name, amount in event.get("values", {}).items()}
            page = Page(reply["events"], reply["notices"], reply["cursor"], datetime.fromisoformat(reply["watermark"]))
            cursor = page.cursor
            yield page

    def window(self, at: datetime) -> Window:
        """Waits until the window that holds a time is complete, and returns it whole, in memory."""
        length = self._get("/v1/status")["window_seconds"] * 1_000_000
        start = from_micros(micros(at) // length * length)
        end = from_micros(micros(start) + length)
        path = "/v1/windows/" + start.strftime("%Y-%m-%dT%H:%M:%SZ")
        events: list[Event] = []
        for page in self.pages(self._get(path)["from_cursor"]):
            events += [event for event in page.events if start <= datetime.fromisoformat(event["time"]) < end]
            if page.watermark >= end:
                break
        manifest = self._get(path)
        read = (True, len(events), f"{sum(map(_term, events)) % 2**64:016x}")
        if read != (manifest["sealed"], int(manifest["events"]), manifest["digest"]):
            raise Error("conflict", f"read {read[1]} events with the digest {read[2]}, but the manifest is {manifest}")
        return Window(start, end, events, manifest["losses"])
