"""Journals are restored and cloned."""

from __future__ import annotations

import shutil
import time

from blackbox.faults.lane import Lane
from blackbox.lab.processes import remove


class Copy(Lane):
    """Restored and cloned journals, and a loss that was declared in error. Each ends as the runbook says."""

    faults = ["restore_and_adopt", "restore_over", "clone", "lost_and_back"]
    rest = (5, 15)

    def restore(self, aside: bool) -> int | None:
        """The backup is from before or during a cut, in which the original saves more."""
        epoch, backup, early = self.epoch(self.host()), self.n.data + "/backup", self.rng.random() < 0.5
        if early:
            self.on(self.name, "copy_journal", self.h, backup)
            time.sleep(1)
        with self.cut_from_store(self.name):
            time.sleep(1)
            if not early:
                self.on(self.name, "copy_journal", self.h, backup)
            time.sleep(1 + self.seconds / 2)
            self.on(self.name, "down", "writer")
            self.on(self.name, "kill", "agent")
            self.on(self.name, "restore_journal", self.h, backup, aside and f"{self.n.data}/{self.h}.{epoch}")
            self.on(self.name, "up", "agent", "writer")
            time.sleep(self.rng.choice([0, 2]))
        self.epoch(self.name, but=[epoch])
        time.sleep(self.seconds / 2)
        return epoch

    def restore_and_adopt(self) -> str:
        epoch = self.restore(aside=True)
        self.adopt_from(f"{self.n.data}/{self.h}.{epoch}")
        return self.name

    def restore_over(self) -> str:
        self.declare_lost(self.restore(aside=False))
        return self.name

    def declare_lost(self, epoch: int | None) -> None:
        self.insist("host", "declare-lost", self.h, "--epoch", str(epoch), "--reason", "a test", "--yes")

    def clone(self) -> str:
        """A copy runs beside the original, with a daemon of its own, and is then retired."""
        epoch, other = self.epoch(self.host()), self.name + "x"
        self.fleet.nodes[other].change("flags", self.n.setting("flags"))
        with self.cut_from_store(*[self.name] * (self.rng.random() < 0.5)):
            time.sleep(1)
            self.on(self.name, "copy_journal", self.h, f"{self.fleet.nodes[other].data}/{self.h}")
            self.on(other, "up", "agent", "writer")
            time.sleep(self.seconds)
        theirs = self.epoch(other, but=[epoch])
        time.sleep(2)
        self.on(other, "down", "writer")
        self.insist("host", "retire", self.h, "--epoch", str(theirs), "--force")
        self.on(other, "down", "agent")
        remove(self.fleet.nodes[other].path(self.h + ".resume"))
        shutil.rmtree(self.fleet.nodes[other].data + "/witness")
        return self.name

    def lost_and_back(self) -> str:
        epoch = self.epoch(self.host())
        with self.cut_from_store(self.name):
            time.sleep(3)
            self.declare_lost(epoch)
            time.sleep(2 + self.seconds)
        self.epoch(self.name, but=[epoch])
        return self.name
