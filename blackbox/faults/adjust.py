"""An operator amends bills. The commands are killed, run twice at once and repeated, and the leader dies under them."""

from __future__ import annotations

import concurrent.futures
import subprocess
import threading
import time

from blackbox.faults.lane import Lane
from blackbox.lab.fleet import HOSTS, Fleet
from blackbox.machine import note
from blackbox.records import Record, lines, rfc3339

# What the command says when repeating it cannot help
REFUSALS = ("is taken", "already covers", "already been undone", "charged nothing", "no bill", "no amendment")


def flags(order: Record) -> list[str]:
    if "undo" in order:
        return ["--undo=" + order["undo"]]
    if "sandbox" in order:
        return ["--void", "--sandbox=" + order["sandbox"], *(f"--{k}={rfc3339(order[k])}" for k in ("from", "to"))]
    amounts = [f"--credit={k}={v}" for k, v in order["credit"].items()]
    return [*amounts, *(f"--dimension={k}={v}" for k, v in order["dimensions"].items()), "--for=" + rfc3339(order["for"])]


class Adjust(Lane):
    faults = ["credit", "void", "rival_voids", "undo", "rival_undos", "reuse_id", "repeat", "credit_as_leader_dies"]
    rest = (0.1, 0.6)

    def __init__(self, fleet: Fleet, cell: int = 0) -> None:
        super().__init__(fleet, cell)
        self.saved: list[Record] = []  # the orders whose commands have exited 0
        self.need_row: set[str] = set()  # the ids for which a recovered cell has asked. No billed one is ever lost here.

    def repeat_all(self) -> None:
        """As the manual asks after a recovery."""
        for order in self.saved:
            self.settle(order, killing=False)

    def attempt(self, order: Record, killing: bool) -> bool:
        """Runs the command once, and says whether that decided the order."""
        n, t0 = self.fleet.nodes[self.rng.choice(["pg", "lite"])], time.time()
        command = [n.bin, "adjust", "--db=" + n.db, f"--tls-dir={n.tls}/ops", "--reason=test", *flags(order)]
        command += [f"--{k}={order[k]}" for k in ("id", "tenant")] + [n.store_flag(c) for c in range(len(n.cells))]
        command += ["--row=next"] * (order["id"] in self.need_row)
        patience = self.rng.uniform(0.03, 0.25) if killing and self.rng.random() < 0.5 else 20
        try:
            done = subprocess.run(command, capture_output=True, text=True, timeout=patience)
            rc, said = done.returncode, done.stderr
        except subprocess.TimeoutExpired:
            rc, said = None, ""
        if "--row" in said:
            self.need_row.add(order["id"])
        refused = any(text in said for text in REFUSALS)
        note(n, "adjust", t0=t0, order=order, rc=rc, said=said, refused=refused)
        if rc == 0 and order not in self.saved:
            self.saved.append(order)
        return rc == 0 or refused

    def settle(self, *orders: Record, killing: bool = True) -> None:
        """Gives the orders all at once, and repeats each until it is decided."""

        def insist(order: Record) -> None:
            self.fleet.until("pg", "adjust " + order["id"], lambda: self.attempt(order, killing))

        with concurrent.futures.ThreadPoolExecutor() as pool:
            list(pool.map(insist, orders))

    def order(self, tenant: str, fields: Record) -> Record:
        return {"id": f"ticket-{self.rng.getrandbits(48):x}", "tenant": tenant} | fields

    def new_credit(self, when: float = 0) -> Record:
        """For a window that ended shortly before that time, or else for any."""
        width = self.fleet.args.window
        start = int((when or self.rng.uniform(self.fleet.origin, time.time())) - 2 * width) // width * width
        names = self.rng.sample(["running_us", "memory_mib_us", "sizes_us.gpu", "values.net_bytes"], 2)
        fields = {
            "credit": {name: self.rng.randrange(1, 2**50) for name in names},
            "dimensions": self.rng.choice([{}, {"region": "eu"}]),
            "for": start * 10**6,
        }
        return self.order(self.rng.choice(["t0", "t1", f"still-{self.rng.randrange(50)}"]), fields)

    def new_voids(self, count: int) -> list[Record]:
        """Voids of one sandbox, around a moment at which it ran."""
        facts = lines(self.fleet.nodes[f"c{self.cell}{(host := self.rng.choice(list(HOSTS)))}"].records("truth-" + host))
        ran = [f for f in facts if f["size"] and f["t"] / 1e6 < time.time() - 7]
        if not ran:
            return []
        fact = self.rng.choice(ran[-100:])
        spans = [
            {"from": fact["t"] - self.rng.choice([0, 1, 2_500_000]), "to": fact["t"] + self.rng.randrange(1, 4 * 10**6)}
            for _ in range(count)
        ]
        return [self.order(fact["tenant"], {"sandbox": fact["sandbox"]} | span) for span in spans]

    def new_undos(self, count: int) -> list[Record]:
        mistakes = [order for order in self.saved if "undo" not in order][-1:]
        return [self.order(order["tenant"], {"undo": order["id"]}) for order in mistakes * count]

    def credit(self) -> None:
        self.settle(*[self.new_credit()] * 2)

    def void(self) -> None:
        self.settle(*self.new_voids(1) * 2)

    def rival_voids(self) -> None:
        self.settle(*self.new_voids(2))

    def undo(self) -> None:
        self.settle(*self.new_undos(1) * 2)

    def rival_undos(self) -> None:
        self.settle(*self.new_undos(2))

    def reuse_id(self) -> None:
        first = self.new_credit()
        self.settle(first, first | {"credit": {"running_us": 1}})

    def repeat(self) -> None:
        self.settle(*self.rng.sample(self.saved, min(3, len(self.saved))))

    def credit_as_leader_dies(self) -> str | None:
        """Only the lane of the first cell, which keeps the amendments, kills its leader."""
        if self.cell:
            return None
        leader, self.seconds = self.fleet.leader(0), 0.5
        strike = threading.Timer(self.rng.uniform(0.02, 0.15), self.outage, [[leader], "kill", "store"])
        strike.start()
        self.settle(*(self.new_credit() for _ in range(4)), killing=False)
        strike.join()
        return leader
