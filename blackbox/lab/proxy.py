"""Loopback TCP proxies. They hold back bytes between named processes, and can trap a database's COMMIT.

One thread serves them all. With a thread for each connection, a busy machine left dials waiting for half a minute."""

from __future__ import annotations

import contextlib
import os
import re
import select
import socket
import struct
import threading
import time
from collections.abc import Callable, Iterable, Iterator

from blackbox.records import Span

# A COMMIT is the end of a pipeline, from its Parse to the Sync. That of a reading is a simple query.
COMMIT = re.compile(rb"(P\0\0\0\x0e\0commit\0.*S\0\0\0\x04|Q\0\0\0\x0bcommit\0)\Z", re.DOTALL)
LONGEST_COMMIT = 64  # bytes
BEGIN = re.compile(rb"begin\0|BEGIN ISOLATION")
DIGEST = re.compile(rb"\0\0\0\x10[0-9a-f]{16}")  # as a statement's parameter: the transaction closes a window
NETLINK_SOCK_DIAG, SOCK_DIAG_BY_FAMILY = 4, 20
BACKLOG = 256


Cuts = dict[object, set[tuple[str, str]]]  # for each cut, the senders and receivers that it separates


def far_end(s: socket.socket) -> str:
    """The other end of a loopback connection, as /proc/PID/fd shows it. It asks as `ss` does; /proc/net/tcp is far too slow."""
    loopback = socket.inet_aton("127.0.0.1").ljust(16, b"\0")
    query = struct.pack("BBxxi", socket.AF_INET, socket.IPPROTO_TCP, -1) + struct.pack(
        "!HH", s.getpeername()[1], s.getsockname()[1]
    )
    query += loopback * 2 + struct.pack("Iii", 0, -1, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_DGRAM, NETLINK_SOCK_DIAG) as kernel:
        kernel.send(struct.pack("IHHII", 16 + len(query), SOCK_DIAG_BY_FAMILY, 1, 0, 0) + query)
        reply = kernel.recv(4096)
    if struct.unpack_from("H", reply, 4)[0] != SOCK_DIAG_BY_FAMILY:
        raise ConnectionError("the client has gone")
    return "socket:[%d]" % struct.unpack_from("I", reply, 84)[0]


class Network:
    def __init__(self, pid_of: Callable[[str], int | None]) -> None:
        self.pid_of = pid_of  # from a process's name
        self.cuts: Cuts = {}  # replaced, never changed
        self.rate: Callable[[Link], int] | None = None  # from a link, the most bytes a second in each direction
        self.trap: list[Link] | None = (
            None  # a list, to which is added the next link that sends a closing COMMIT. That is held back.
        )
        self.pauses: list[Span] = []  # when this thread got no core, which cuts every link
        self.crowded: list[Span] = []  # when it spent most of its time waiting for a core, which slows every link
        self.poll = select.epoll()
        self.handlers: dict[int, Callable[[], object]] = {}
        self.waiting: set[Flow] = set()
        self.lock = threading.Lock()
        server = threading.Thread(target=self.serve, daemon=True)
        server.start()
        threading.Thread(target=self.watch_cores, args=[server.native_id], daemon=True).start()

    def watch_cores(self, thread: int) -> None:
        def sample() -> tuple[float, float]:
            """The time, and how long the thread has waited for a core in all."""
            with open(f"/proc/self/task/{thread}/schedstat") as f:
                return time.time(), int(f.read().split()[1]) / 1e9

        now, waited = sample()
        while True:
            time.sleep(5)
            (before, waited_before), (now, waited) = (now, waited), sample()
            if waited - waited_before > (now - before) / 2:
                self.crowded.append((before, now))

    def serve(self) -> None:
        last = time.time()
        while True:
            before, last = last, time.time()
            if last - before > 0.5:
                self.pauses.append((before, last))
            for fd, _ in self.poll.poll(0.02):
                self.handlers.get(fd, lambda: None)()
            for flow in list(self.waiting):
                flow.write()
            time.sleep(0.001)  # so that each pass has more to do

    def watch(self, s: socket.socket, handler: Callable[[], object]) -> None:
        s.setblocking(False)
        self.handlers[s.fileno()] = handler
        self.poll.register(s, select.EPOLLIN)

    def forget(self, s: socket.socket) -> None:
        if self.handlers.pop(s.fileno(), None):
            self.poll.unregister(s)

    def forward(self, name: str, port: int, to_port: int) -> None:
        listener = socket.create_server(("127.0.0.1", port), backlog=BACKLOG)

        def connect(client: socket.socket) -> None:
            server = socket.socket()
            try:
                server.settimeout(0.05)
                server.connect(("127.0.0.1", to_port))
                Link(self, name, client, server)
            except OSError:
                client.close()
                server.close()

        def accept_all() -> None:
            """With one dial in each slow pass, the queue would hold only dials that had been given up, and so cut the process off."""
            with contextlib.suppress(BlockingIOError):
                for _ in range(BACKLOG):
                    connect(listener.accept()[0])

        self.watch(listener, accept_all)

    @contextlib.contextmanager
    def cut(self, pairs: Iterable[tuple[str, str]]) -> Iterator[None]:
        key = object()
        with self.lock:
            self.cuts = self.cuts | {key: set(pairs)}
        try:
            yield
        finally:
            with self.lock:
                self.cuts = {k: v for k, v in self.cuts.items() if k is not key}


class Link:
    """One connection through a proxy."""

    def __init__(self, net: Network, name: str, client: socket.socket, server: socket.socket) -> None:
        self.net, self.name, self.client, self.server = net, name, client, server
        self.socket_name = far_end(client)
        self.callers: dict[str, bool] = {}
        self.closing = False  # whether the open transaction closes a window
        self.held = b""  # a COMMIT that is held back
        self.requests, self.replies = Flow(self, client, server), Flow(self, server, client)

    def dialled_by(self, name: str) -> bool:
        """Whether that process holds the client's end of this connection."""
        if name not in self.callers:
            fds, found = f"/proc/{self.net.pid_of(name)}/fd/", False
            with contextlib.suppress(OSError):
                for fd in os.listdir(fds):
                    with contextlib.suppress(OSError):
                        found = found or os.readlink(fds + fd) == self.socket_name
            self.callers[name] = found
        return self.callers[name]

    def closing_commit(self, data: bytes) -> int:
        """The length of the COMMIT with which a request ends, if that is to be trapped."""
        self.closing = self.closing and not BEGIN.search(data) or bool(DIGEST.search(data))
        found = COMMIT.search(data[-LONGEST_COMMIT:])
        return len(found[0]) if found and self.closing and self.net.trap == [] else 0

    def trap(self, commit: bytes) -> bool:
        """Holds back a COMMIT, unless another link's has been meanwhile."""
        if self.net.trap != []:
            return False
        self.biller = "tally" if self.dialled_by("tally") else "rival"
        self.held, self.requests.stopped = commit, True
        self.net.trap.append(self)
        return True

    def commit(self) -> None:
        with contextlib.suppress(OSError):
            self.server.send(self.held)

    def drop(self, *sockets: socket.socket) -> None:
        for s in sockets:
            with contextlib.suppress(OSError):
                s.shutdown(socket.SHUT_RDWR)

    def close(self) -> None:
        for flow in (self.requests, self.replies):
            self.net.waiting.discard(flow)
            self.net.forget(flow.source)
            flow.source.close()


class Flow:
    """One direction of a link. While it is cut or stopped, its bytes and its end wait."""

    def __init__(self, link: Link, source: socket.socket, sink: socket.socket) -> None:
        self.link, self.net, self.source, self.sink = link, link.net, source, sink
        self.inward = source is link.client
        self.data = bytearray()
        self.tail = 0  # how many of the last bytes of data are a COMMIT to be trapped
        self.ended: float | None = None
        self.stopped = False
        self.cuts: Cuts = {}
        self.is_cut = False
        self.written = 0.0
        source.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.net.watch(source, self.read)

    def read(self) -> None:
        try:
            data = self.source.recv(1 << 18)
        except BlockingIOError:
            return
        except OSError:
            data = b""
        if not data:
            self.ended = time.time()
            self.net.forget(self.source)
        self.data += data
        if self.inward and self.link.name == "db":
            self.tail = self.link.closing_commit(data)
        self.net.waiting.add(self)

    def write(self) -> None:
        if self.cuts is not self.net.cuts:
            self.cuts, near, far = self.net.cuts, self.inward, not self.inward
            self.is_cut = any(
                pair[near] == self.link.name and self.link.dialled_by(pair[far])
                for pairs in self.cuts.values()
                for pair in pairs
            )
        if self.is_cut or self.stopped:
            return
        try:
            now, rate = time.monotonic(), limit(self.link) if (limit := self.net.rate) else 0
            allowed, self.written = (
                self.data[: int(rate * min(now - self.written, 0.02)) + 1] if rate else self.data,
                now,
            )
            sendable = len(self.data) - self.tail
            del self.data[: self.sink.send(allowed[:sendable]) if sendable else 0]
        except BlockingIOError:
            return
        except OSError:
            self.data.clear()
            self.tail = 0
        if self.tail and len(self.data) == self.tail:  # the server has all that comes before it
            if self.link.trap(bytes(self.data)):
                self.data.clear()
            self.tail = 0
        if not self.data:
            self.net.waiting.discard(self)
            if self.ended:
                self.link.close()
