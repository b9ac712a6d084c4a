"""What all lanes of faults share."""

from __future__ import annotations

import contextlib
import itertools
import random
import time
import traceback
from collections.abc import Iterator, Sequence

from blackbox.lab.fleet import HOSTS, Fleet
from blackbox.lab.processes import op
from blackbox.machine import Node, note
from blackbox.records import Record, Span


class Lane:
    """Deals its faults from a shuffled deck, one at a time. Lanes run side by side. A fault returns what it acted on."""

    faults: list[str]  # the names of its methods that are faults
    rest: Span = (1, 5)  # the least and most seconds between faults
    rng: random.Random  # the present fault's draws
    seconds: float  # how long the present fault lasts
    held: contextlib.ExitStack  # what the present fault gives back when it ends
    name: str  # the machine that host() chose, with its settings and its host's name
    n: Node
    h: str

    def __init__(self, fleet: Fleet, cell: int = 0) -> None:
        self.fleet, self.cell, self.on = fleet, cell, fleet.on
        self.deck = random.Random(f"{fleet.args.seed}/{type(self).__name__}/{cell}")
        self.faults = [f for f in self.faults if f in fleet.args.only.split(",")] or self.faults

    def deal(self) -> Iterator[str]:
        while True:
            yield from self.deck.sample(self.faults, len(self.faults))

    def is_over(self) -> bool:
        return time.time() > self.fleet.end - 10

    def run(self) -> None:
        for fault in self.deal():
            self.rng = random.Random(self.deck.random())  # its own draws, so that timing cannot shift the next fault's
            self.seconds = self.rng.choice([0.2, 1, 2, 4, 8]) * self.rng.uniform(0.7, 1.2)
            time.sleep(self.rng.uniform(*self.rest))
            start = time.time()
            if self.is_over():
                return
            try:
                with contextlib.ExitStack() as self.held:
                    target = getattr(self, fault)()
            except Exception:
                note(self.fleet.nodes["db"], "stuck", name="a lane", goal=traceback.format_exc())
                raise
            if target:
                label = f"{type(self).__name__.lower()} {fault}"
                self.fleet.faults.write(f"{start:.2f} {time.time():.2f} {label} {target}\n")
                note(self.fleet.nodes["db"], "fault", t0=start, label=label, target=target)

    def outage(self, names: Sequence[str], verb: str, *services: str) -> str:
        with self.fleet.using(*names):
            self.on(names, verb, *services)
            time.sleep(self.seconds)
            self.on(names, "up", *services)
        return ",".join(names)

    def freeze(self, name: str, service: str) -> str:
        with self.fleet.using(name):
            self.on(name, "sig", "STOP", service)
            time.sleep(self.seconds)
            self.on(name, "sig", "CONT", service)
        return name

    def partition(self, senders: Sequence[str], receivers: Sequence[str], both_ways: bool = True) -> str:
        pairs = [(a, b) for a in senders for b in receivers if a != b]
        with self.fleet.net.cut(pairs + [(b, a) for a, b in pairs if both_ways]):
            time.sleep(self.seconds)
        return f"{','.join(senders)}{'|' if both_ways else '>'}{','.join(receivers)}"

    def replicas(self) -> list[str]:
        return [f"c{self.cell}s{i}" for i in range(5)]

    def host(self) -> str:
        """A host that is this fault's alone until it ends."""
        self.name = f"c{self.cell}{self.rng.choice(list(HOSTS))}"
        self.held.enter_context(self.fleet.using("own " + self.name))
        self.n, self.h = self.fleet.nodes[self.name], self.name[-2:]
        return self.name

    def cut_from_store(self, *names: str) -> contextlib.AbstractContextManager[None]:
        return self.fleet.net.cut(
            [*itertools.product(names, self.replicas()), *itertools.product(self.replicas(), names)]
        )

    def insist(self, *command: str) -> bool:
        return self.fleet.until(self.name, " ".join(command[:2]), lambda: op(self.n, *command))

    def adopt_from(self, folder: str) -> bool:
        return self.insist("host", "adopt", "--from", folder, "--witness-dir", self.n.data + "/witness")

    def epoch(self, name: str, but: Sequence[int | None] = ()) -> int | None:
        """Waits until an agent is connected, under an epoch that is not one of those."""
        seen: Record = {}

        def connected() -> bool:
            seen.update(self.fleet.agent(name))
            return bool(seen.get("connected")) and seen["epoch"] not in (0, *but)

        self.fleet.until(name, "connect under a new epoch" if but else "connect", connected)
        return seen.get("epoch")

    def victim(self) -> str:
        """The leader, at least half of the time."""
        other = self.rng.choice(self.fleet.members[self.cell])
        return self.fleet.leader(self.cell) if self.rng.random() < 0.5 else other
