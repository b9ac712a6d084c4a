"""Processes fail during mass returns."""

from __future__ import annotations

import itertools
import re
import subprocess
import time
from collections.abc import Callable, Iterator

from blackbox.faults.lane import Lane
from blackbox.lab.fleet import HOSTS
from blackbox.lab.services import client_command
from blackbox.machine import note


class Flood(Lane):
    """Three hosts return at once with large backlogs. As soon as a follower has had copies, something fails."""

    faults = ["leader_killed", "leader_paused", "follower_killed", "leader_isolated", "host_killed", "follower_paused"]
    rest = (5, 10)

    def deal(self) -> Iterator[str]:
        yield from itertools.islice(super().deal(), self.fleet.args.floods)

    def copied(self) -> dict[str, float]:
        found = {
            name: s == 200 and re.search(r"^plimsoll_store_copied_bytes_total (\S+)", text, re.M)
            for name in self.fleet.members[self.cell]
            for s, text in [self.fleet.ask(name, "/metrics")]
        }
        return {name: float(m[1]) for name, m in found.items() if m}

    def flood(self, strike: Callable[[str, str], str]) -> str:
        self.names = [f"c{self.cell}{h}" for h in self.rng.sample(list(HOSTS), 3)]
        self.held.enter_context(self.fleet.using(*("own " + name for name in self.names)))
        with self.cut_from_store(*self.names):
            for p in [
                subprocess.Popen(
                    client_command(self.fleet.nodes[name], "flood", name[-2:], str(self.fleet.args.flood_mib))
                )
                for name in self.names
            ]:
                p.wait()
            time.sleep(3.5)
            # The links between replicas are the narrowest, so that the return lasts and copies help
            before = self.copied()
            self.fleet.net.rate = lambda link: (
                link.name != "db" and (6 if any(map(link.dialled_by, self.replicas())) else 12) << 20
            )
            self.held.callback(setattr, self.fleet.net, "rate", None)
        end, wanted, copied = time.time() + 5, self.rng.choice([1, 2**19, 2**20]), 0.0
        while (
            time.time() < end
            and (copied := max([v - before.get(name, v) for name, v in self.copied().items()], default=0)) < wanted
        ):
            time.sleep(0.01)
        left = sum(s.get("saved_seq", 0) - s.get("landed_seq", 0) for s in map(self.fleet.agent, self.names))
        leader = self.fleet.leader(self.cell)
        note(self.fleet.nodes[self.names[0]], "flood", copied=copied, left=left)
        self.seconds = min(self.seconds, 3)
        target = strike(leader, self.rng.choice([m for m in self.fleet.members[self.cell] if m != leader]))
        self.fleet.until(
            self.names[0],
            "land the backlog",
            lambda: all(s and s["saved_seq"] - s["landed_seq"] < 300 for s in map(self.fleet.agent, self.names)),
        )
        return target

    def leader_killed(self) -> str:
        return self.flood(lambda leader, follower: self.outage([leader], "kill", "store"))

    def leader_paused(self) -> str:
        return self.flood(lambda leader, follower: self.freeze(leader, "store"))

    def leader_isolated(self) -> str:
        return self.flood(lambda leader, follower: self.partition([leader], self.replicas()))

    def follower_killed(self) -> str:
        return self.flood(lambda leader, follower: self.outage([follower], "kill", "store"))

    def follower_paused(self) -> str:
        return self.flood(lambda leader, follower: self.freeze(follower, "store"))

    def host_killed(self) -> str:
        return self.flood(lambda leader, follower: self.outage(self.names[:1], "kill", "agent"))
