"""One pretended machine: its settings, its records and its connections."""

from __future__ import annotations

import http.client
import json
import os
import random
import ssl
import time
from collections.abc import Mapping, Sequence
from typing import Any

from blackbox.connection import Client, UnixConnection
from blackbox.records import Log, Record

# How far above a run's first port each of these services listens
PORTS = {"tally": 20, "rival": 21, "webhook": 22, "kafka": 23, "stripe": 24, "signer": 25, "aside": 26}


class Node:
    """One machine's settings. now() is true time: it ignores steps of the wall clock."""

    data: str  # the folder under test, which is apart from the records
    bin: str  # the program under test
    tls: str  # the folder of every certificate
    cells: list[list[str]]  # the addresses of each cell's replicas
    fleet: list[str]  # the names of the hosts, which every cell shares
    proxied: int = 0  # replicas listen this many ports above their addresses
    seed: str
    window: int  # in seconds
    port: int  # the first of the run's ports
    anchor: float  # true time less the monotonic clock
    retain: int = 0  # the replicas' --retain in seconds, or 0. With it, the observer runs a slow registered reader.
    lag: int  # how many seconds that reader stays behind
    store_bytes: str = ""  # the replicas' --max-bytes, if any
    relay: bool = False  # followers relay hosts' messages, however few hosts there are
    clocks: bool = False  # whether wall clocks may be offset
    tagged: bool = False  # each id is sent as a label too, so that agents may use --local-ids
    punctual: bool = False  # no event has an old or future time
    lines: bool  # events have sizes and dimensions
    late: bool = False  # the daemon sometimes holds its changes back for up to 7 s

    # What the machine runs
    cell: int = 0
    replica: str = ""  # a replica's address
    agents: Mapping[str, float] = {}  # each host's events a second
    observer: bool = False
    archiver: bool = False
    postgres: int = 0  # a server's port
    biller: str = ""  # the name of a biller's certificate
    db: str  # that biller's database
    second: bool = False  # another database bills the same cells, and began first
    rival: bool = False  # a second biller on that database, with the cells in the other order
    history: int = 0  # those billers' --history in seconds, or 0
    serves_bills: bool = False  # those billers listen for requests
    consumer: bool = False  # followers and deliveries of the bills in that database, and their receivers
    signer: bool = False
    joins: bool = False  # its agent gets a name and a certificate from the signer
    tracker: bool = False  # a second daemon, which uses the agent's tracker
    daemon: bool = False  # a second daemon, which uses the Python client and may be killed

    # The load
    origin: float = 0  # when it starts, in Unix seconds
    truth: float = 0  # for how many seconds the sandboxes of truth.py run
    roaming: float = 0  # events a second, in the whole fleet, of sandboxes that change hosts
    visit: Sequence[float] = ()  # if the last cell has hosts for only part of the load, from and to which second
    pace: float = 0.15  # seconds between a thread's requests

    def __init__(self, rec: str) -> None:
        self.rec = rec
        with open(os.path.join(rec, "config.json")) as f:
            self.__dict__.update(json.load(f))
        self.stores = self.cells[self.cell]

    def now(self) -> float:
        return round(time.monotonic() + self.anchor, 6)

    def setting(self, name: str, default: Any = None) -> Any:
        """What may change during a run: the binary, further flags, the clock's offsets."""
        try:
            with open(self.path(name + ".setting")) as f:
                return json.load(f)
        except FileNotFoundError:
            return default

    def change(self, name: str, value: object) -> None:
        with open(self.path(name + ".new"), "w") as f:
            json.dump(value, f)
        os.replace(self.path(name + ".new"), self.path(name + ".setting"))

    def store_flag(self, cell: int) -> str:
        return f"--store=cell-{cell}=" + ",".join(self.cells[cell])

    def places(self, start: float, end: float) -> list[tuple[int, str]]:
        """Each (cell, host) that is in service throughout those seconds of the load."""
        is_away = bool(self.visit) and not self.visit[0] <= start <= end <= self.visit[1]
        return [(cell, host) for cell in range(len(self.cells) - is_away) for host in self.fleet]

    def offset(self, t: float = float("inf")) -> int:
        """How many seconds the wall clock of this machine's agent or replica was ahead at a true time."""
        offsets: list[int] = [off for since, off in self.setting("offsets", []) if since <= t]
        return offsets[-1] if offsets else 0

    def path(self, name: str) -> str:
        return os.path.join(self.rec, name)

    def records(self, name: str) -> str:
        return self.path(f"{name}@{self.cell}.jsonl")

    def log(self, name: str) -> Log:
        fd = os.open(self.records(name), os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        os.write(fd, b"\n")
        return lambda **r: os.write(fd, json.dumps(r, separators=(",", ":")).encode() + b"\n")

    def direct(self, addr: str) -> str:
        """Where a replica listens, behind any proxy at its advertised address."""
        host, port = addr.split(":")
        return f"{host}:{int(port) + self.proxied}"

    def address(self, service: str) -> str:
        return f"127.0.0.1:{self.port + PORTS[service]}"

    def replica_client(self, addr: str, timeout: float, name: str = "watcher") -> Client:
        return self.tls_client(self.direct(addr), timeout, name)

    def tls_client(self, addr: str, timeout: float, name: str = "watcher") -> Client:
        def connection() -> http.client.HTTPSConnection:
            """It reads the files again, since they may have been replaced."""
            ctx = ssl.create_default_context(cafile=f"{self.tls}/{name}/ca.pem")
            ctx.load_cert_chain(f"{self.tls}/{name}/cert.pem", f"{self.tls}/{name}/key.pem")
            return http.client.HTTPSConnection(addr, timeout=timeout, context=ctx)

        return Client(connection)

    def agent_client(self, host: str, timeout: float) -> Client:
        return Client(lambda: UnixConnection(self.path(host + ".sock"), timeout))


def note(n: Node, what: str, **more: object) -> None:
    """Records something that was done to a machine."""
    with open(n.records("ops"), "a") as f:
        f.write(json.dumps({"k": what, "t": n.now(), "hosts": list(n.agents), **more}) + "\n")


class Replicas:
    """Asks a random replica each time, and leaves one that failed alone for a second."""

    def __init__(self, n: Node, timeout: float, name: str = "watcher") -> None:
        self.n = n
        self.shunned: dict[str, float] = {}
        self.clients = {a: n.replica_client(a, timeout, name) for a in n.stores}

    def call(self, method: str, path: str, body: object = None, **options: Any) -> tuple[int, Any, Record]:
        """(status, reply, the fields that record who was asked and when)"""
        t0 = self.n.now()
        addr = random.choice([a for a in self.clients if self.shunned.get(a, 0) < t0] or self.n.stores)
        s, reply = self.clients[addr].call(method, path, body, **options)
        if s not in (200, 410):
            self.shunned[addr] = self.n.now() + 1
        return s, reply, {"t0": t0, "t1": self.n.now(), "a": addr}
