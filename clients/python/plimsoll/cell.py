"""Reads a cell."""

import hashlib
import math
import ssl
import time
import urllib.parse
from collections.abc import Iterator, Sequence
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

from .events import Event, from_micros, micros
from .transport import RETRY_PAUSE, Error, Rotation, call

_LONG_AGO = datetime.fromisoformat("1971-01-01T00:00:00Z")  # a cell takes the start of 1970 to mean its oldest retained window
_POLL_SECONDS = 5
_ANSWER_SECONDS = 15
_EXPIRY_PATIENCE = 3  # seconds for which a replica that cannot answer may be the one that still has the events


@dataclass(frozen=True)
class Page:
    """Every event before watermark is on this page or an earlier one."""

    events: list[Event]
    notices: list[dict[str, Any]]
    cursor: str
    watermark: datetime
    level: int = 1  # of the cell, when the page's events landed


@dataclass(frozen=True)
class Window:
    """A complete window, whose events match its manifest. See docs/integrating/readers.md on losses, drops and moved events."""

    start: datetime
    end: datetime
    events: list[Event]
    losses: list[dict[str, Any]]
    drops: list[dict[str, Any]] = field(default_factory=list)


def _term(event: Event) -> int:
    """What one event adds to its window's digest."""
    key = int.from_bytes(hashlib.sha256(f"{event['host']}/{event['epoch']}".encode()).digest()[:8], "big")
    x: int = (key + event["seq"] * 0x9E3779B97F4A7C15) % 2**64 ^ micros(event["time"])
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    x = (x ^ x >> 27) * 0x94D049BB133111EB % 2**64
    return x ^ x >> 31


def _given(**values: str | None) -> dict[str, str]:
    return {name: value for name, value in values.items() if value is not None}


def _times(start: datetime | None, end: datetime | None) -> dict[str, str]:
    return {name: from_micros(micros(at)).isoformat() for name, at in (("from", start), ("to", end)) if at is not None}


class Cell:
    """Tries each replica in turn for patience seconds after a failure. Threads may share it.

    It reads only the cell of that name. With no name, it reads the cell that has most of the given addresses.

    level is the highest level of a cell that the caller understands. A read fails with the code "level" when it
    meets an event that needs a higher one.
    """

    def __init__(
        self, replicas: Sequence[str], tls: ssl.SSLContext | None = None, patience: float = 60, level: int = 4, *, name: str = "",
    ) -> None:
        if isinstance(replicas, str) or not replicas:
            raise ValueError("replicas must be a list of host:port")
        self._replicas = Rotation(replicas)
        self._tls = tls
        self._patience = patience
        self._level = str(level)
        self._name = name
        self._id = ""  # the cell's, once it is known. Replicas of other cells refuse a request that has it.
        self._addresses: dict[str, set[str]] = {}  # until then, the given addresses that each cell is known to have, by its id

    def _get(self, path: str, query: dict[str, str] | None = None) -> Any:
        if query:
            path += "?" + urllib.parse.urlencode(query)
        deadline = math.inf
        expiry: Error | None = None
        expired: set[str] = set()
        untried = set(self._replicas.all)  # since one gave cursor_expired
        while True:
            replica = self._replicas.current
            try:
                return self._ask(replica, path)
            except Error as failure:
                deadline = min(deadline, time.monotonic() + self._patience)
                if failure.code == "cursor_expired":  # replicas delete at different entries, so another may have it
                    if not expiry:
                        expiry, deadline = failure, min(deadline, time.monotonic() + _EXPIRY_PATIENCE)
                    expired.add(replica)
                elif failure.code not in ("unavailable", "internal"):
                    raise
                self._replicas.pass_over(replica)
                if not expiry and time.monotonic() >= deadline:
                    raise
                if expiry:
                    untried.discard(replica)
                    if not untried and (expired == set(self._replicas.all) or time.monotonic() > deadline):
                        raise expiry from None
            time.sleep(RETRY_PAUSE)

    def _ask(self, replica: str, path: str) -> Any:
        self._id = self._id or self._identify(replica)
        return call(replica, self._tls, "GET", path, None, {"Accept-Encoding": "gzip", "Plimsoll-Cell": self._id}, _ANSWER_SECONDS, self._name)[0]

    def _identify(self, replica: str) -> str:
        """Returns the id of a replica's cell if that is the one to read, and otherwise raises Error."""
        status, headers = call(replica, self._tls, "GET", "/v1/status", timeout=_ANSWER_SECONDS, cell=self._name)
        cell = headers.get("Plimsoll-Cell", "0")
        if cell == "0":
            raise Error("unavailable", f"{replica} belongs to no cell")
        if self._name and status["cell"] != self._name:
            raise Error("unavailable", f"{replica} belongs to the cell {status['cell']}, not to {self._name}")
        addresses = self._addresses.setdefault(cell, set())
        addresses.update({replica, *status.get("replicas", ())} & set(self._replicas.all))
        if not self._name and 2 * len(addresses) <= len(self._replicas.all):
            raise Error("unavailable", f"no cell is known to have most of {self._replicas.all}: give Cell the cell's name")
        return cell

    def _pages(self, cursor: str | None, query: dict[str, str]) -> Iterator[Page]:
        done = False
        while not done:
            reply = self._get("/v1/events", query | _given(limit="10000", cursor=cursor, level=self._level))
            for event in reply["events"]:  # large integers come as strings
                event["seq"] = int(event["seq"])
                event["values"] = {name: int(amount) for name, amount in event.get("values", {}).items()}
                if "sizes" in event:
                    event["sizes"] = {name: int(amount) for name, amount in event["sizes"].items()}
            cursor, done = reply["cursor"], reply.get("done", False)
            yield Page(reply["events"], reply["notices"], reply["cursor"], datetime.fromisoformat(reply["watermark"]), reply.get("level", 1))

    def pages(
        self, cursor: str | None = None, *, host: str | None = None, tenant: str | None = None, sandbox: str | None = None,
    ) -> Iterator[Page]:
        """Follows the cell for ever, from a cursor or from the oldest retained event."""
        return self._pages(cursor, _given(wait=f"{_POLL_SECONDS}s", host=host, tenant=tenant, sandbox=sandbox))

    def search(
        self, start: datetime | None = None, end: datetime | None = None, *,
        host: str | None = None, tenant: str | None = None, sandbox: str | None = None,
    ) -> Iterator[Event]:
        """Yields the events that have landed, with times from start up to end, in commit order.

        It fails with cursor_expired if retention has deleted any part of the windows in that range.
        With neither start nor end, it yields what is retained.
        """
        until = self._get("/v1/watermark")["cursor"]
        query = _given(until=until, host=host, tenant=tenant, sandbox=sandbox) | _times(start, end)
        if start or end:
            self._get("/v1/windows", _times(start or _LONG_AGO, end) | {"limit": "1"})  # fails if retention has passed start
        for page in self._pages(None, query):
            yield from page.events

    def windows(self, start: datetime | None = None, end: datetime | None = None) -> Iterator[dict[str, Any]]:
        """Yields the manifest of each window from start up to end that has events, losses or drops. Unsealed ones come last."""
        query = _times(start, end) | {"limit": "10000"}
        while True:
            reply = self._get("/v1/windows", query)
            yield from reply["windows"]
            if "next" not in reply or end is not None and micros(reply["next"]) >= micros(end):
                return
            query["from"] = reply["next"]

    def window(self, at: datetime) -> Window:
        """Waits until the window that holds a time is complete, and returns it whole, in memory."""
        length = self._get("/v1/status")["window_seconds"] * 1_000_000
        start = from_micros(micros(at) // length * length)
        end = from_micros(micros(start) + length)
        path = "/v1/windows/" + start.strftime("%Y-%m-%dT%H:%M:%SZ")
        events: list[Event] = []
        for page in self._pages(self._get(path)["from_cursor"], _times(start, end) | {"wait": f"{_POLL_SECONDS}s"}):
            events += page.events
        manifest = self._get(path)
        read = (True, len(events), f"{sum(map(_term, events)) % 2**64:016x}")
        if read != (manifest["sealed"], int(manifest["events"]), manifest["digest"]):
            raise Error("conflict", f"read {read[1]} events with the digest {read[2]}, but the manifest is {manifest}")
        return Window(start, end, events, manifest["losses"], manifest.get("drops", []))
