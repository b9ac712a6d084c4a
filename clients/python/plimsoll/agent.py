"""A client of `plimsoll agent`."""

import ssl
from collections.abc import Sequence
from typing import Any
from urllib.parse import urlencode

from .events import Event, Found, Listing, Sandbox, Saved, micros
from .transport import Line, call

_TRACKER_HEADERS = {"Plimsoll-Missing": "dated"}  # a Tracker dates each no after the asking


class Agent:
    """address is the agent's socket, its directory or a host:port. Each call tries once, and may raise Error."""

    def __init__(self, address: str, tls: ssl.SSLContext | None = None) -> None:
        self._address = address
        self._tls = tls

    def append(self, events: Sequence[Event], *, ungranted: bool = False) -> list[Saved]:
        """Saves all of the events or none. After "unavailable", "internal" or "not_landed", they may have been saved.

        With ungranted, a claim, wake or adopt does not wait for its tenant's grant.
        """
        return self._save("/v1/events" + "?ungranted=save" * ungranted, events)

    def backfill(self, events: Sequence[Event], clock: str = "") -> list[Saved]:
        """Is an ungranted append of events whose times are by the journal's clock, as those of a listing or lookup are.

        For times that are counted back from that of an unchecked listing, give its clock.
        """
        return self._save("/v1/events/backfill" + (f"?{urlencode({'clock': clock})}" if clock else ""), events)

    def lookup(self, events: Sequence[Event]) -> list[Found]:
        """Says of up to 1,000 events whether each id is saved, and when it happened by the journal's clock. It saves nothing."""
        reply, _ = call(self._address, self._tls, "POST", "/v1/events/lookup", list(events))
        return [Found.of(found) for found in reply["found"]]

    def _save(self, path: str, events: Sequence[Event]) -> list[Saved]:
        reply, _ = call(self._address, self._tls, "POST", path, list(events))
        return [Saved(micros(saved["time"]), saved["moved"], saved["duplicate"]) for saved in reply["saved"]]

    def running(self) -> list[Sandbox]:
        """The sandboxes whose last saved event is not a hibernate or a reap."""
        return self.listing()["sandboxes"]

    def listing(self) -> Listing:
        """Those, with the journal's time and what it knows of the last reboot."""
        listing: Listing = call(self._address, self._tls, "GET", "/v1/sandboxes")[0]
        return listing

    def tracker_call(self, method: str, path: str, body: dict[str, Any], line: Line | None = None, unnamed: Sequence[int] = ()) -> dict[str, Any]:
        """Makes one of a Tracker's requests, to a path under /v1/trackers/. unnamed has the numbers of the stops that only clear up."""
        headers = _TRACKER_HEADERS | ({"Plimsoll-Unnamed": ",".join(map(str, unnamed))} if unnamed else {})
        reply: dict[str, Any] = call(self._address, self._tls, method, f"/v1/trackers/{path}", body, headers, timeout=30, line=line)[0]
        return reply
