"""One JSON request, over a socket or a port."""

import contextlib
import gzip
import http.client
import json
import os
import socket
import ssl
import sys
import threading
import zlib
from collections.abc import Iterator, Sequence
from typing import Any
from weakref import WeakKeyDictionary

from .revoked import Revocations

RETRY_PAUSE = 0.1  # seconds
_CELL_URI = "plimsoll://cell/"  # and the cell's name, in a replica's certificate

_revocations: WeakKeyDictionary[ssl.SSLContext, Revocations] = WeakKeyDictionary()


class Error(Exception):
    """A failed request. code is one of the API's, and "unavailable" if nothing answered.

    changes are those of a tracker's request that were refused, counted from 1.
    """

    def __init__(self, code: str, message: str, changes: Sequence[int] = ()) -> None:
        super().__init__(message)
        self.code = code
        self.changes = changes


class Line:
    """Carries one call at a time, and lets another thread hang up for good. The server then knows that nobody waits for its answer."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._socket: socket.socket | None = None
        self._hung_up = False

    @contextlib.contextmanager
    def carrying(self, sock: socket.socket) -> Iterator[None]:
        with self._lock:
            if self._hung_up:
                raise ConnectionAbortedError("the call was ended")
            self._socket = sock
        try:
            yield
        finally:
            with self._lock:
                self._socket = None

    def hang_up(self) -> None:
        with self._lock, contextlib.suppress(OSError):
            self._hung_up = True
            if self._socket:
                socket.socket.shutdown(self._socket, socket.SHUT_RDWR)  # an SSLSocket's own would drop TLS under the calling thread


class Rotation:
    """Addresses of servers that give the same answers. A reader keeps to one until it fails."""

    def __init__(self, addresses: Sequence[str]) -> None:
        self.all = list(dict.fromkeys(addresses))
        self.current = self.all[0]

    def pass_over(self, failed: str) -> None:
        """Moves on once, although several threads may report the same address."""
        if failed == self.current:
            self.current = self.all[(self.all.index(failed) + 1) % len(self.all)]


def _tls_file(tls_dir: str, usual: str, cert_managers: str) -> str:
    """Returns the path of a file under whichever of its two names the directory has."""
    paths = [os.path.join(tls_dir, name) for name in (usual, cert_managers)]
    return next(filter(os.path.exists, paths), paths[0])


def tls_context(tls_dir: str) -> ssl.SSLContext:
    """Mutual TLS, from a directory of `plimsoll certs issue` or cert-manager. Agent and Cell then follow its crl.pem."""
    context = ssl.create_default_context(cafile=_tls_file(tls_dir, "ca.pem", "ca.crt"))
    certificate, previous = _tls_file(tls_dir, "cert.pem", "tls.crt"), os.path.join(tls_dir, "key-previous.pem")
    try:
        context.load_cert_chain(certificate, _tls_file(tls_dir, "key.pem", "tls.key"))
    except ssl.SSLError:
        if not os.path.exists(previous):  # which a renewal leaves if it is cut short
            raise
        context.load_cert_chain(certificate, previous)
    _revocations[context] = Revocations(os.path.join(tls_dir, "crl.pem"))
    return context


def _peer_chain(sock: socket.socket) -> list[bytes]:
    """Returns the certificates that a server sent, in DER."""
    if not isinstance(sock, ssl.SSLSocket):
        return []
    if sys.version_info >= (3, 13):
        return sock.get_unverified_chain()
    return [ssl.PEM_cert_to_DER_cert(cert.public_bytes()) for cert in vars(sock)["_sslobj"].get_unverified_chain()]


def _check_cell(sock: socket.socket, wanted: str) -> None:
    """Refuses a server whose certificate names another cell."""
    certificate: dict[str, Any] = sock.getpeercert() or {} if isinstance(sock, ssl.SSLSocket) else {}
    for kind, uri in certificate.get("subjectAltName", ()):
        if kind == "URI" and uri.startswith(_CELL_URI) and uri != _CELL_URI + wanted:
            raise ssl.SSLCertVerificationError(f"its certificate is for the cell {uri.removeprefix(_CELL_URI)}, and not {wanted}")


class _UnixConnection(http.client.HTTPConnection):
    def __init__(self, path: str, timeout: float) -> None:
        super().__init__("localhost", timeout=timeout)
        self._path = path

    def connect(self) -> None:
        self.sock = socket.socket(socket.AF_UNIX)
        self.sock.settimeout(self.timeout)
        self.sock.connect(self._path)


def _connection(address: str, tls: ssl.SSLContext | None, timeout: float) -> http.client.HTTPConnection:
    if "/" in address or ":" not in address:
        return _UnixConnection(os.path.join(address, "agent.sock") if os.path.isdir(address) else address, timeout)
    if tls:
        return http.client.HTTPSConnection(address, timeout=timeout, context=tls)
    return http.client.HTTPConnection(address, timeout=timeout)


def call(
    address: str, tls: ssl.SSLContext | None, method: str, path: str, body: object = None,
    headers: dict[str, str] | None = None, timeout: float = 10, cell: str = "", line: Line | None = None,
) -> tuple[Any, http.client.HTTPMessage]:
    """Returns the reply and its headers, or raises Error. cell is the name of the cell that must answer, if any."""
    connection = _connection(address, tls, timeout)
    revocations = _revocations.get(tls) if tls else None
    try:
        connection.connect()
        if cell:
            _check_cell(connection.sock, cell)
        chain = _peer_chain(connection.sock) if revocations else []
        if revocations:
            revocations.check(chain)
        with line.carrying(connection.sock) if line else contextlib.nullcontext():
            # A server may refuse a body and close before all of it is sent. Its refusal can still be read.
            with contextlib.suppress(ConnectionError, ssl.SSLEOFError):
                connection.request(method, path, None if body is None else json.dumps(body).encode(), headers or {})
            response = connection.getresponse()
        text = response.read()
        if revocations:  # a poll can outlast a revocation
            revocations.check(chain)
        if response.getheader("Content-Encoding") == "gzip":
            text = gzip.decompress(text)
    except (OSError, EOFError, zlib.error, http.client.HTTPException) as failure:
        raise Error("unavailable", f"{address}: {failure}") from failure
    finally:
        connection.close()
    try:
        reply = json.loads(text)
    except ValueError as failure:
        raise Error("unavailable", f"{address}: status {response.status}: {text[:200]!r}") from failure
    if response.status == 200:
        return reply, response.headers
    match reply:
        case {"error": {"code": str(code), "message": str(message)} as error}:
            raise Error(code, message, error.get("changes", ()))
    raise Error("unavailable", f"{address}: status {response.status}: {text[:200]!r}")  # as from a proxy
