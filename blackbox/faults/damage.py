"""A byte is flipped in a journal, or in one replica's log."""

from __future__ import annotations

import time

from blackbox.faults.lane import Lane
from blackbox.lab.processes import op
from blackbox.limits import PATIENCE


class Damage(Lane):
    faults = ["journal", "replica"]
    rest = (4, 12)

    def journal(self) -> str:
        """A record near the end, which may not have landed. Whatever then stalls as damaged is declared lost."""
        self.epoch(self.host())
        with self.cut_from_store(self.name):
            time.sleep(2 + self.seconds / 2)
            self.on(self.name, "kill", "agent")
            self.on(self.name, "damage", self.h, self.rng.choice([20, 2000, 10000, 100000]))
            self.on(self.name, "up", "agent")
            time.sleep(self.rng.choice([0, 2]))
        self.epoch(self.name)
        quiet = 0
        while quiet < 8 and time.time() < self.fleet.end + PATIENCE:
            time.sleep(0.5)
            s, reply = self.fleet.ask(self.fleet.leader(self.cell), "/v1/hosts?state=live&host=" + self.h)
            damaged = [x["epoch"] for x in reply["hosts"] if x.get("reason") == "damaged"] if s == 200 else []
            quiet = (
                0
                if damaged
                else quiet + (s == 200 and [x.get("reason") for x in reply["hosts"]] in (["healthy"], ["hold"]))
            )
            for epoch in damaged:
                op(self.n, "host", "declare-lost", self.h, "--epoch", str(epoch), "--reason", "a test", "--yes")
        return self.name

    def replica(self) -> str:
        """Always the same one, so that a majority has every entry."""
        self.on(name := self.fleet.members[self.cell][0], "damage", "store/log", 0)
        return name
