"""Wall clocks go wrong."""

from __future__ import annotations

import contextlib
import time
from collections.abc import Callable, Iterator, Sequence

from blackbox.faults.lane import Lane


class Clock(Lane):
    """Wall clocks of hosts and replicas step, and come back. Nothing here is among the errors that the docs excuse."""

    faults = [
        "host_slightly",
        "host_steps",
        "host_steps_and_restarts",
        "host_steps_cut_off",
        "host_boots_wrong",
        "host_boots_wrong_cut_off",
        "one_replica",
        "most_replicas",
    ]
    rest = (3, 10)

    @contextlib.contextmanager
    def wrong(self, names: str | Sequence[str], by: int | None = None) -> Iterator[None]:
        self.by = by or self.rng.choice([600, 3600, 7200]) * self.rng.choice([-1, 1])
        self.on(names, "offset", self.by)
        yield
        self.on(names, "offset", 0)

    def host_slightly(self) -> str:
        with self.wrong(self.host(), self.rng.choice([-3, -1, 1, 3])):
            time.sleep(3 + self.seconds)
        return f"{self.name} {self.by:+}"

    def host_steps(self, meanwhile: Callable[[], object] = lambda: None) -> str:
        self.epoch(self.host())
        with self.wrong(self.name):
            time.sleep(2)
            meanwhile()
            time.sleep(1 + self.seconds)
        time.sleep(2)
        return f"{self.name} {self.by:+}"

    def host_steps_and_restarts(self) -> str:
        return self.host_steps(lambda: self.outage([self.name], "kill", "agent"))

    def host_steps_cut_off(self) -> str:
        self.epoch(self.host())
        with contextlib.ExitStack() as first, contextlib.ExitStack() as second:
            stacks = self.rng.sample([first, second], 2)  # the clock is corrected before or after the host is back
            stacks[0].enter_context(self.cut_from_store(self.name))
            time.sleep(2.5)
            stacks[1].enter_context(self.wrong(self.name))
            time.sleep(2 + self.seconds)
            second.close()
            time.sleep(2)
        time.sleep(2)
        return f"{self.name} {self.by:+}"

    def host_boots_wrong(self, cut: bool = False) -> str:
        self.epoch(self.host())
        self.on(self.name, "kill", "agent")
        self.on(self.name, "new_boot", self.h)
        with self.wrong(self.name):
            with self.cut_from_store(*[self.name] * cut):
                self.on(self.name, "up", "agent")
                time.sleep(2 + self.seconds)
            self.epoch(self.name)
            time.sleep(3)
        time.sleep(2)
        return f"{self.name} {self.by:+}"

    def host_boots_wrong_cut_off(self) -> str:
        return self.host_boots_wrong(cut=True)

    def one_replica(self) -> str:
        with self.wrong(name := self.victim()):
            time.sleep(2 + self.seconds)
        return f"{name} {self.by:+}"

    def most_replicas(self) -> str:
        members = self.fleet.members[self.cell]
        with self.wrong(names := self.rng.sample(members, len(members) // 2 + 1)):
            time.sleep(2 + self.seconds)
        return f"{','.join(names)} {self.by:+}"
