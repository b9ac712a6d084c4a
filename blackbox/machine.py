"""One pretended machine: its settings, its records and its connections."""

from __future__ import annotations

import http.client
import json
import os
import random
import ssl
import time
from typing import Any

from blackbox.connection import Client, UnixConnection
from blackbox.records import (
    Log,
    Record,
)


class Node:
    """One machine's settings. now() is true time: it ignores steps of the wall clock."""

    # lab/setup.py explains these.
    data: str
    bin: str
    tls: str
    cells: list[list[str]]
    cell: int
    fleet: list[str]
    proxied: int
    retain: int | None
    lag: int
    store_bytes: str | None
    replica: str
    archiver: bool
    clocks: bool
    tagged: bool
    agents: dict[str, float]
    roaming: float
    pace: float
    seed: str
    origin: float
    truth: float
    punctual: bool
    lines: bool
    late: bool
    biller: str
    db: str
    rival: bool
    postgres: int | None
    observer: bool
    window: int
    anchor: float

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

    def modern(self) -> bool:
        """Whether its binary has what 0.2 added: grants, local ids, witnesses and commit numbers."""
        return self.setting("bin", self.bin) == self.bin or not self.setting("from_0_1")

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

    def replica_client(self, addr: str, timeout: float, name: str = "watcher") -> Client:
        d = os.path.join(self.tls, name)
        ctx = ssl.create_default_context(cafile=d + "/ca.pem")
        ctx.load_cert_chain(d + "/cert.pem", d + "/key.pem")
        return Client(lambda: http.client.HTTPSConnection(self.direct(addr), timeout=timeout, context=ctx))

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
