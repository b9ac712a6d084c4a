"""What all lanes of probes share."""

import os
import subprocess
import time
from collections.abc import Iterator
from typing import Any

from blackbox.connection import NO_REPLY, NOT_SENT, Client
from blackbox.faults.lane import Lane
from blackbox.limits import PATIENCE
from blackbox.machine import note
from blackbox.records import PROBE_TENANT, Record


def answer(client: Client, method: str, path: str, body: object = None, **headers: str) -> tuple[int, Any]:
    """Repeats a request until a server that is up has decided it."""
    deadline = time.time() + PATIENCE
    while True:
        s, reply = client.once(method, path, body, {k.replace("_", "-"): v for k, v in headers.items()})
        if s not in (NOT_SENT, NO_REPLY, 503) or time.time() > deadline:
            return s, reply
        time.sleep(0.2)


def outcome(answered: tuple[int, Any]) -> Record:
    s, reply = answered
    return dict((reply or {}) if 200 <= s < 300 else reply["error"], s=s)


def new_sandbox() -> str:
    return "probe-" + os.urandom(6).hex()


def event(sandbox: str, i: int = 0, **fields: object) -> Record:
    return {"id": f"{sandbox}.{i}", "type": "reap", "tenant": PROBE_TENANT, "sandbox": sandbox} | fields


class Probe(Lane):
    """Its whole deck is dealt at least once, however long that takes."""

    rest = (0.1, 1)
    dealt = 0

    def deal(self) -> Iterator[str]:
        for self.dealt, card in enumerate(super().deal()):
            yield card

    def is_over(self) -> bool:
        return self.dealt >= len(self.faults) and super().is_over()

    def saw(self, case: str, *seen: Record, **more: object) -> None:
        """Records an outcome. With a `sandbox`, the judge adds that sandbox's events in the log as `landed`."""
        merged = {k: v for part in (*seen, more) for k, v in part.items()}
        note(self.fleet.nodes[f"c{self.cell}obs"], "probe", case=case, seen=merged)

    def command(self, *args: str, stdin: str = "") -> Record:
        r = subprocess.run(
            ["timeout", "60", self.fleet.args.binary, *args], input=stdin, capture_output=True, text=True
        )
        return {"rc": r.returncode, "out": r.stdout, "said": r.stderr[-1500:]}

    def store(self, cell: int | None = None) -> str:
        cell = self.cell if cell is None else cell
        return f"--store=cell-{cell}=" + ",".join(self.fleet.addrs[cell][:3])

    def tls(self, name: str) -> str:
        return f"--tls-dir={self.fleet.root}/tls/{name}"

    def operate(self, *args: str, stdin: str = "") -> Record:
        """An operator's command that must change nothing, and so excuses no notice."""
        return self.command(*args, self.store(), self.tls("ops"), stdin=stdin)

    def ask(self, method: str, path: str, body: object = None, name: str = "watcher", **headers: str) -> Record:
        n = self.fleet.nodes[self.fleet.leader(self.cell)]
        return outcome(answer(n.replica_client(n.replica, 5, name), method, path, body, **headers))

    def append(self, body: object, **headers: str) -> Record:
        """One try, on the host that host() chose."""
        names = {k.replace("_", "-"): v for k, v in headers.items()}
        return outcome(self.n.agent_client(self.h, 20).once("POST", "/v1/events?ungranted=save", body, names))
