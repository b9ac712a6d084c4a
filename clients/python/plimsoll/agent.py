"""A client of `plimsoll agent`."""

import ssl
from collections.abc import Sequence

from .events import Event, Sandbox
from .transport import call


class Agent:
    """address is the agent's socket, its directory or a host:port. Each call tries once, and may raise Error."""

    def __init__(self, address: str, tls: ssl.SSLContext | None = None) -> None:
        self._address = address
        self._tls = tls

    def append(self, events: Sequence[Event]) -> None:
        """Saves all of the events or none. After "unavailable" or "internal", they may have been saved."""
        call(self._address, self._tls, "POST", "/v1/events", list(events), {"Prefer": "return=minimal"})

    def running(self) -> list[Sandbox]:
        """The sandboxes whose last saved event is not a hibernate or a reap."""
        reply, _ = call(self._address, self._tls, "GET", "/v1/sandboxes")
        sandboxes: list[Sandbox] = reply["sandboxes"]
        return sandboxes
