"""Replicas are killed, restarted, paused and partitioned."""

from __future__ import annotations

from blackbox.faults.lane import Lane
from blackbox.lab.fleet import HOSTS


class Replica(Lane):
    faults = ["kill", "kill_all", "restart", "pause", "isolate", "split", "one_link", "deaf", "mute"]
    rest = (2, 7)

    def kill(self) -> str:
        return self.outage([self.victim()], "kill", "store")

    def kill_all(self) -> str:
        self.seconds /= 3
        return self.outage(list(self.fleet.members[self.cell]), "kill", "store")

    def restart(self) -> str:
        return self.outage([self.victim()], "down", "store")

    def pause(self) -> str:
        return self.freeze(self.victim(), "store")

    def isolate(self) -> str:
        return self.partition([self.victim()], self.replicas())

    def split(self) -> str:
        """The leader in the largest minority, with two of the hosts."""
        members, leader = self.fleet.members[self.cell], self.fleet.leader(self.cell)
        few = [leader] + [m for m in members if m != leader][: (len(members) - 3) // 2]
        hosts = [f"c{self.cell}{h}" for h in self.rng.sample(list(HOSTS), len(HOSTS))]
        return self.partition(few + hosts[:2], [m for m in self.replicas() if m not in few] + hosts[2:])

    def one_link(self) -> str:
        leader = self.fleet.leader(self.cell)
        return self.partition([leader], [self.rng.choice([m for m in self.fleet.members[self.cell] if m != leader])])

    def deaf(self) -> str:
        return self.partition(self.replicas(), [self.victim()], both_ways=False)

    def mute(self) -> str:
        return self.partition([self.victim()], self.replicas(), both_ways=False)
