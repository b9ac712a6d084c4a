"""Members change, and replicas' disks are emptied or rolled back."""

from __future__ import annotations

import itertools
import os
import time
from collections.abc import Iterator, Sequence

from blackbox.faults.lane import Lane
from blackbox.lab.processes import op


class Disk(Lane):
    """Goes from three replicas to five and back, with a disk fault after each step.

    The docs cover one old, empty or rebooted disk at a time, so each fault waits until its replica is ready."""

    faults = ["empty", "restore", "restore_and_reboot", "reboot"]

    def deal(self) -> Iterator[str]:
        yield "backup"
        for change, fault in zip(itertools.cycle(["add", "add", "remove", "remove"]), super().deal()):
            yield from (change, fault)

    def backup(self, names: Sequence[str] | None = None) -> str:
        names = list(names or self.fleet.members[self.cell])
        for name in names:
            with self.fleet.using(name):
                self.on(name, "backup")
        return ",".join(names)

    def ready(self, name: str) -> bool:
        return self.fleet.until(name, "become ready", lambda: self.fleet.ask(name, "/readyz")[0] == 200)

    def swap(self, name: str, *verbs: str) -> str:
        with self.fleet.using(name):
            self.on(name, "kill")
            time.sleep(self.seconds / 4)
            for verb in verbs:
                self.on(name, verb)
            self.on(name, "up", "store")
        if not self.ready(name):
            self.fleet.end = 0  # more faults would go beyond what the docs cover
        return name

    def empty(self) -> str:
        return self.swap(self.victim(), "empty")

    def restore(self) -> str:
        return self.swap(self.victim(), "restore")

    def restore_and_reboot(self) -> str:
        return self.swap(self.victim(), "restore", "reboot")

    def reboot(self) -> str:
        return self.swap(self.victim(), "reboot")

    def change(self, verb: str, name: str) -> bool:
        n = self.fleet.nodes[name]
        if self.fleet.until(name, "cell " + verb, lambda: op(n, "cell", verb, "--replica", n.replica)):
            return True
        self.fleet.end = 0
        return False

    def add(self) -> str:
        members = self.fleet.members[self.cell]
        name = self.rng.choice([m for m in self.replicas() if m not in members])
        with self.fleet.using(name):
            self.on(name, "kill")
            self.on(name, "empty")
            self.on(name, "up", "store")
        members.append(name)
        if (
            self.change("add", name)
            and self.ready(name)
            and not os.path.exists(self.fleet.nodes[name].data + "/backup")
        ):
            self.backup([name])
        return name

    def remove(self) -> str:
        """The removed replica is left running, and clients go on asking it."""
        name = self.victim()
        self.change("remove", name)
        self.fleet.members[self.cell].remove(name)
        return name
