"""A spare replica must stand in."""

from __future__ import annotations

import time
from collections.abc import Callable, Iterator, Sequence

from blackbox.faults.disk import Disk
from blackbox.faults.lane import Lane
from blackbox.lab.processes import op, pids
from blackbox.limits import SWAP_AFTER
from blackbox.machine import note
from blackbox.records import micros


class Spare(Disk):
    """Three voters and a spare. At most one disk is old or empty at a time, and no operator helps."""

    faults = [
        "dead_then_reboot",
        "dead_then_power_cut",
        "returns_old",
        "returns_empty",
        "frozen",
        "failover_at_swap",
        "failover_at_swap_back",
        "stand_in_old",
        "spare_old",
        "power_cut_at_swap",
    ]
    rest = (1, 2)

    def deal(self) -> Iterator[str]:
        self.spare = self.replicas()[3]
        self.voters = self.replicas()[:3]
        self.emptied: set[str] = set()
        yield "backup"
        yield from Lane.deal(self)

    def stands_in_for(self) -> str | None:
        s, status = self.fleet.ask(self.fleet.leader(self.cell), "/v1/status")
        return (
            status["spares"][0].get("stands_in_for", "")
            if s == 200 and status["role"] == "leader" and status.get("spares")
            else None
        )

    def wait_for(self, goal: str, done: Callable[[], object]) -> None:
        start = time.time()
        if self.fleet.until(self.spare, goal, done, every=0.1):
            note(self.fleet.nodes[self.spare], "spare", goal=goal, t0=start)
        else:
            self.fleet.end = 0

    def serving(self) -> None:
        """Waits until the watermark has passed the present."""
        now = time.time() * 1e6
        self.wait_for(
            "serve",
            lambda: any(
                s == 200 and micros(r["watermark"]) > now
                for s, r in [self.fleet.ask(self.fleet.leader(self.cell), "/v1/watermark")]
            ),
        )

    def settle(self) -> None:
        for name in self.fleet.members[self.cell]:
            if not self.ready(name):
                self.fleet.end = 0
        self.wait_for("swap back", lambda: self.stands_in_for() == "")
        self.serving()

    def voter(self) -> str:
        name = self.victim()
        return name if name != self.spare else self.voters[0]

    def swap_in(self, name: str) -> None:
        self.wait_for("swap in", lambda: self.stands_in_for() == self.fleet.nodes[name].replica)
        self.serving()

    def dead(
        self,
        *verbs: str,
        meanwhile: Callable[[list[str]], object] = lambda rest: None,
        afterwards: Callable[[], object] = lambda: None,
    ) -> str:
        self.on(name := self.voter(), "kill")
        self.swap_in(name)
        meanwhile([m for m in self.fleet.members[self.cell] if m != name])
        for verb in verbs:
            self.on(name, verb)
        self.on(name, "up", "store")
        afterwards()
        self.settle()
        return name

    def power_cut(self, names: Sequence[str]) -> None:
        self.on(names, "sig", "STOP", "store")
        self.on(names, "kill")
        self.on(names, "reboot")
        self.on(self.rng.sample(names, len(names)), "up", "store")

    def survive_power_cut(self, names: Sequence[str]) -> None:
        self.power_cut(names)
        self.serving()

    def failover(self, after: float) -> None:
        time.sleep(after)
        self.seconds = 0.5
        if pids(self.fleet.nodes[leader := self.fleet.leader(self.cell)], "store"):
            self.outage([leader], "kill", "store")

    def dead_then_reboot(self) -> str:
        return self.dead("reboot", meanwhile=lambda rest: self.survive_power_cut([self.rng.choice(rest)]))

    def dead_then_power_cut(self) -> str:
        return self.dead("reboot", meanwhile=self.survive_power_cut)

    def returns_old(self) -> str:
        return self.dead("restore", *["reboot"] * self.rng.randrange(2))

    def returns_empty(self) -> str:
        self.emptied.add(name := self.dead("empty"))
        return name

    def frozen(self) -> str:
        self.on(name := self.voter(), "sig", "STOP", "store")
        self.swap_in(name)
        self.on(name, "sig", "CONT", "store")
        self.settle()
        return name

    def failover_at_swap(self) -> str:
        self.on(name := self.voter(), "kill")
        self.failover(SWAP_AFTER + self.rng.uniform(-0.2, 0.8))
        self.swap_in(name)
        self.on(name, "up", "store")
        self.settle()
        return name

    def failover_at_swap_back(self) -> str:
        return self.dead(afterwards=lambda: self.failover(self.rng.uniform(4.8, 6)))

    def stand_in_old(self) -> str:
        """The spare votes, and then gets back a disk from before it did. Its next backup is from while it votes."""

        def roll_back(_: list[str]) -> None:
            self.swap(self.spare, "restore", "reboot")
            self.serving()
            self.backup([self.spare])

        return self.dead(meanwhile=roll_back)

    def spare_old(self) -> str:
        self.swap(self.spare, "restore", "reboot")
        self.settle()
        return self.spare

    def vouch(self, empty: str) -> None:
        """Vouches for each replica that asks for it because of that empty disk alone."""
        for name in self.fleet.members[self.cell]:
            n, detail = self.fleet.nodes[name], self.fleet.ask(name, "/v1/status")[1].get("detail", "")
            if f"({self.fleet.nodes[empty].replica} answers with an empty disk)" in detail and "cell vouch" in detail:
                op(n, "cell", "vouch", "--store", n.replica, "--replica", n.replica)

    def serves_or_vouch(self, empty: str) -> bool:
        if self.stands_in_for() is not None:
            return True
        self.vouch(empty)
        return False

    def power_cut_at_swap(self) -> str:
        foreign = False
        self.on(name := self.voter(), "kill")
        time.sleep(SWAP_AFTER + self.rng.uniform(-0.2, 0.8))
        if self.rng.random() < 0.5:
            self.on(name, "restore")
            foreign = name in self.emptied
        self.power_cut(list(self.fleet.members[self.cell]))
        if foreign:  # a backup of a replaced disk counts as empty, so power has returned without a voter
            self.wait_for("serve or ask for cell vouch", lambda: self.serves_or_vouch(name))
        self.settle()
        return name
