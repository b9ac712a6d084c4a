"""A standby biller must take over."""

from __future__ import annotations

import time

from blackbox.faults.biller import Biller
from blackbox.faults.lane import Lane
from blackbox.machine import note
from blackbox.records import lines


class Standby(Biller):
    """The biller that is closing windows fails, and stays away for 9 s. The other has been up for some seconds."""

    faults = [
        "closer_killed",
        "closer_frozen",
        "closer_cut_off",
        "killed_in_commit",
        "frozen_in_commit",
        "frozen_before_answer",
        "both_frozen",
        "standby_killed",
        "closer_stutters",
    ]
    rest = (4, 6)
    deal = Lane.deal

    def biller(self) -> str:
        closes = [
            (r["to"], name)
            for name in ("tally", "rival")
            for r in lines(self.fleet.nodes["pg"].path(name + ".log"))
            if r["msg"] == "closed"
        ]
        return max(closes, default=(0, "tally"))[1]

    def away(self, name: str, how: str) -> str:
        start = time.time()
        time.sleep(9)
        note(self.fleet.nodes["pg"], "closer away", t0=start, name=name, how=how)
        return name

    def closer_killed(self, name: str | None = None, how: str = "killed") -> str:
        self.on("pg", "kill", name := name or self.biller())
        self.on("pg", "up", self.away(name, how))
        return name

    def closer_frozen(self, name: str | None = None, how: str = "frozen") -> str:
        self.on("pg", "sig", "STOP", name := name or self.biller())
        self.on("pg", "sig", "CONT", self.away(name, how))
        return name

    def closer_cut_off(self) -> str:
        with self.fleet.net.cut([(name := self.biller(), "db"), ("db", name)]):
            return self.away(name, "cut from the database")

    def killed_in_commit(self) -> str:
        """The server does not learn that the connection is gone, as when the machine loses power."""
        with self.at_commit() as link:
            return self.closer_killed(link.biller, "killed in a commit")

    def frozen_in_commit(self) -> str:
        with self.at_commit() as link:
            self.closer_frozen(link.biller, "frozen in a commit")
            link.commit()
        return link.biller

    def frozen_before_answer(self) -> str:
        with self.at_commit() as link:
            self.on("pg", "sig", "STOP", link.biller)
            link.commit()
        return self.closer_frozen(link.biller, "frozen after a commit")

    def both_frozen(self) -> str:
        self.on("pg", "sig", "STOP", "tally", "rival")
        for name in self.rng.sample(["tally", "rival"], 2):
            time.sleep(self.rng.uniform(1, 3))
            self.on("pg", "sig", "CONT", name)
        return "both"

    def standby_killed(self) -> str:
        return self.outage(["pg"], "kill", {"tally": "rival", "rival": "tally"}[self.biller()])

    def closer_stutters(self) -> str:
        """It wakes at about the moment that the other takes over."""
        for _ in range(4):
            self.seconds = self.rng.uniform(1.2, 2.4)
            self.freeze("pg", self.biller())
            time.sleep(self.rng.uniform(0, 1))
        return "both"
