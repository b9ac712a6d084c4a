"""An HTTP client that says whether a failed request was sent."""

from __future__ import annotations

import gzip
import http.client
import json
import random
import socket
from collections.abc import Callable
from typing import Any


class UnixConnection(http.client.HTTPConnection):
    def __init__(self, path: str, timeout: float) -> None:
        super().__init__("localhost", timeout=timeout)
        self.socket_path = path

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(self.socket_path)


NOT_SENT, NO_REPLY = -1, 0
LEVEL = 4  # the highest that the readers here understand


class Client:
    def __init__(self, make: Callable[[], http.client.HTTPConnection]) -> None:
        self.make, self.was_refused = make, False
        self.conn: http.client.HTTPConnection | None = None

    def call(self, method: str, path: str, body: object = None, compressed: bool = False) -> tuple[int, Any]:
        """A read states no level until it is refused for that, and after that at one call in five. Its page says which happened."""
        headers = {"Accept-Encoding": "gzip"} if compressed else {}
        if method != "GET" or not path.startswith("/v1/events?"):
            return self.once(method, path, body, headers)
        gate = "stated"
        if not self.was_refused or random.random() < 0.2:
            s, reply = self.once(method, path, body, headers)
            if s != 409 or reply["error"]["code"] != "level":
                return s, reply | {"gate": "unstated"}
            self.was_refused, gate = True, "refused"
        s, reply = self.once(method, path + f"&level={LEVEL}", body, headers)
        return s, reply | {"gate": gate}

    def once(self, method: str, path: str, body: object, headers: dict[str, str]) -> tuple[int, Any]:
        """(status, reply), where the status may also be NOT_SENT or NO_REPLY."""
        failure = NOT_SENT
        try:
            if self.conn is None:
                self.conn = self.make()
                self.conn.connect()
            failure = NO_REPLY
            self.conn.request(
                method,
                path,
                None if body is None else json.dumps(body).encode(),
                headers,
            )
            r = self.conn.getresponse()
            data = gzip.decompress(r.read()) if r.getheader("Content-Encoding") == "gzip" else r.read()
            return r.status, data.decode() if path in ("/readyz", "/metrics") else json.loads(data) if data else None
        except (OSError, EOFError, http.client.HTTPException, ValueError) as e:
            if self.conn:
                self.conn.close()
            self.conn = None
            return failure, {"error": {"code": type(e).__name__, "message": str(e)}}
