"""Disposable hosts fail."""

from __future__ import annotations

import shutil
import time
from collections.abc import Sequence

from blackbox.faults.lane import Lane
from blackbox.lab.fleet import HOSTS
from blackbox.machine import note


class Spot(Lane):
    """Hosts with --ack landed go silent, for well under, about or well over --fence-after. No operator helps."""

    faults = [
        "destroy",
        "destroy_cut_off",
        "destroy_disk_only",
        "pause",
        "cut_off",
        "mute",
        "deaf",
        "kill",
        "return_and_die",
        "destroy_at_failover",
        "pause_at_failover",
        "failover",
    ]
    rest = (1, 4)

    def host(self) -> str:
        self.seconds = self.rng.choice([1, self.rng.uniform(4.7, 5.6), 9, 11])
        self.name = self.rng.choice([name for h in HOSTS if self.fleet.disposable(name := f"c{self.cell}{h}")])
        self.held.enter_context(self.fleet.using("own " + self.name))
        self.n, self.h, self.was = self.fleet.nodes[self.name], self.name[-2:], self.epoch(self.name)
        return self.name

    def silence(self, failover: bool = False, destroyed: bool = False) -> None:
        start = time.time()
        if failover:
            time.sleep(self.rng.choice([0, 2, self.rng.uniform(4.8, 5.2)]))
            self.failover()
            self.seconds = self.rng.choice([3, 12])
        time.sleep(self.seconds)
        note(self.n, "silent", t0=start, epoch=self.was, destroyed=destroyed)

    def failover(self) -> None:
        leader, start, self.seconds = self.fleet.leader(self.cell), time.time(), self.rng.choice([1, 1, 6])
        if self.rng.choice([True, False]):
            self.outage([leader], "kill", "store")
        else:
            self.freeze(leader, "store")
        note(self.fleet.nodes["db"], "fault", t0=start, label="replica failover", target=leader)

    def destroy(self, services: Sequence[str] = ("agent", "writer"), cut: float = 0, failover: bool = False) -> str:
        self.host()
        with self.cut_from_store(*[self.name] * bool(cut)):
            time.sleep(cut)
            self.on(self.name, "kill", *services)
        return self.replace(services, failover)

    def replace(self, services: Sequence[str], failover: bool = False) -> str:
        self.on(self.name, "wipe", self.h)
        shutil.rmtree(self.n.data + "/witness")
        self.silence(failover, destroyed=True)
        self.on(self.name, "up", *services)
        self.epoch(self.name, but=[self.was])
        return self.name

    def destroy_cut_off(self) -> str:
        return self.destroy(cut=2)

    def destroy_disk_only(self) -> str:
        """The daemon lives on, and sends what had no answer to the new journal."""
        return self.destroy(["agent"], cut=self.rng.choice([0, 0, 1]))

    def destroy_at_failover(self) -> str:
        return self.destroy(failover=True)

    def pause(self, failover: bool = False) -> str:
        self.on(self.host(), "sig", "STOP", "agent")
        self.silence(failover)
        self.on(self.name, "sig", "CONT", "agent")
        return self.name

    def pause_at_failover(self) -> str:
        return self.pause(failover=True)

    def cut_off(self) -> str:
        with self.cut_from_store(self.host()):
            self.silence()
        return self.name

    def mute(self) -> str:
        return self.partition([self.host()], self.replicas(), both_ways=False)

    def deaf(self) -> str:
        """Its events land, and it is not told."""
        return self.partition(self.replicas(), [self.host()], both_ways=False)

    def kill(self) -> str:
        with self.cut_from_store(self.host()):
            time.sleep(self.rng.choice([0, 1]))
            self.on(self.name, "kill", "agent")
        self.silence()
        self.on(self.name, "up", "agent")
        return self.name

    def return_and_die(self) -> str:
        """A dropped host is killed again, perhaps with its disk, as it lands what it never confirmed."""
        with self.cut_from_store(self.host()):
            self.seconds = 7
            self.silence()
        time.sleep(self.rng.uniform(0, 1))
        self.on(self.name, "kill", "agent")
        self.seconds = self.rng.choice([0, 7])
        if self.rng.random() < 0.5:
            return self.replace(["agent"])
        self.silence()
        self.on(self.name, "up", "agent")
        return self.name
