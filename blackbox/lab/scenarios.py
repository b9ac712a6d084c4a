"""What happens during a run: random faults, upgrades, recoveries and declared losses."""

from __future__ import annotations

import os
import re
import subprocess
import threading
import time
from collections.abc import Sequence

from blackbox.faults.archive import Archive
from blackbox.faults.biller import Biller
from blackbox.faults.clocks import Clock
from blackbox.faults.copies import Copy
from blackbox.faults.daemon import Daemon
from blackbox.faults.damage import Damage
from blackbox.faults.delivery import Delivery
from blackbox.faults.disk import Disk
from blackbox.faults.failover import Failover
from blackbox.faults.flood import Flood
from blackbox.faults.host import Host
from blackbox.faults.join import Join
from blackbox.faults.replica import Replica
from blackbox.faults.spare import Spare
from blackbox.faults.spot import Spot
from blackbox.faults.standby import Standby
from blackbox.lab.fleet import Fleet
from blackbox.lab.processes import op, pids
from blackbox.lab.services import chosen
from blackbox.machine import note
from blackbox.probes.aside import Aside
from blackbox.probes.authority import Authority
from blackbox.probes.inputs import Inputs
from blackbox.probes.leaving import Leaving
from blackbox.probes.recovery import Recovery
from blackbox.probes.visit import Visit
from blackbox.records import lines, rfc3339


def calm(fleet: Fleet) -> None:
    """No faults and no late events. Every line must pass, P9 too."""


def random_faults(fleet: Fleet) -> None:
    lanes = [Biller(fleet), Flood(fleet), Standby(fleet), Failover(fleet), Delivery(fleet), Join(fleet)]
    lanes += [Aside(fleet), Authority(fleet), Visit(fleet)]
    lanes += [
        kind(fleet, c)
        for c in range(fleet.args.cells)
        for kind in (Replica, Disk, Host, Copy, Damage, Clock, Archive, Spot, Spare, Daemon, Inputs, Leaving)
    ]
    threads = [
        threading.Thread(target=lane.run, daemon=True)
        for lane in lanes
        if type(lane).__name__.lower() in fleet.args.lanes.split(",")
    ]
    for t in threads:
        t.start()
    for t in threads:
        t.join()


def run_as(fleet: Fleet, name: str, binary: str, *services: str, verb: str = "down") -> None:
    """Restarts those of a machine's services that are running, as a release."""
    with fleet.using(name):
        running = [s for s in chosen(fleet.nodes[name], services) if pids(fleet.nodes[name], s)]
        if running:
            fleet.on(name, verb, *running)
        fleet.nodes[name].change("bin", os.path.abspath(binary))
        if running:
            fleet.on(name, "up", *running)


def upgrade_replicas_and_readers(fleet: Fleet, cells: Sequence[int]) -> None:
    """Steps 2 and 3 of the upgrade in CHANGELOG.md."""
    new = fleet.args.binary
    for c in cells:
        for name in Replica(fleet, c).replicas():
            run_as(fleet, name, new, "store")
            if name in fleet.members[c]:
                fleet.until(
                    name,
                    "serve once upgraded",
                    lambda: name not in fleet.members[c] or fleet.ask(name, "/readyz")[0] == 200,
                )
    for c in cells:
        run_as(fleet, f"c{c}arc", new, "archive-a", "archive-b")
    for name in "pg", "lite":
        run_as(fleet, name, new, "tally", "rival")


def raise_level(fleet: Fleet, c: int, strike: bool = False) -> None:
    """Step 4, perhaps with the leader killed as it is asked."""

    def ask() -> bool:
        if strike:
            threading.Timer(fleet.rng.uniform(0, 0.15), lambda: Replica.outage(lane, [leader], "kill", "store")).start()
        return op(n, "cell", "upgrade")

    lane, n = Replica(fleet, c), fleet.nodes[f"c{c}obs"]
    lane.seconds, leader = 1, fleet.leader(c)
    n.change("bin", n.bin)
    if not ask():
        fleet.until(f"c{c}obs", "cell upgrade", lambda: op(n, "cell", "upgrade"), every=2)


def rolling(fleet: Fleet) -> None:
    """From the last release, with random faults throughout. For two fifths of the run replicas go back and forth between the
    releases, and some agents are upgraded early. Then the manual is followed, while one host is away. Another is never upgraded."""
    a, cells = fleet.args, range(fleet.args.cells)
    faults = threading.Thread(target=random_faults, args=(fleet,), daemon=True)
    faults.start()

    def renew_agent(name: str) -> None:
        with fleet.using("own " + name):
            run_as(fleet, name, a.binary, "agent", verb=fleet.rng.choice(["down", "kill"]))
            note(fleet.nodes["db"], "fault", t0=time.time() - 4, label="release agent", target=name)

    for c in cells:
        fleet.nodes[f"c{c}obs"].change("bin", os.path.abspath(a.binary))
    time.sleep(8)
    for c in cells:
        renew_agent(f"c{c}h3")
    while time.time() < fleet.origin + 0.4 * a.seconds:
        c, start = fleet.rng.choice(cells), time.time()
        name = fleet.rng.choice(fleet.members[c])
        to = a.released if fleet.nodes[name].setting("bin") == fleet.nodes[name].bin else a.binary
        run_as(fleet, name, to, "store", verb=fleet.rng.choice(["down", "kill"]))
        note(
            fleet.nodes["db"],
            "fault",
            t0=start,
            label="release replica to " + ("new" if to == a.binary else "old"),
            target=name,
        )
        time.sleep(fleet.rng.uniform(2, 6) / a.cells)
    start = time.time()
    upgrade_replicas_and_readers(fleet, cells)
    for c in cells:
        with fleet.using(f"own c{c}h3"), Replica(fleet, c).cut_from_store(f"c{c}h3"):
            time.sleep(2)
            raise_level(fleet, c, strike=True)
            time.sleep(2)
    note(fleet.nodes["db"], "fault", t0=start, label="release upgrade", target="all")
    for name in (f"c{c}{h}" for h in ("h1", "h4") for c in cells):
        time.sleep(3)
        renew_agent(name)
    faults.join()


def recover(fleet: Fleet) -> None:
    """The first cell loses most or all of its disks while a host is away, and is recovered by the runbook. Random faults follow.

    The survivor is seconds behind, or with --from-archive there is none. The observer's record begins again with the new life."""
    lane, (survivor, *others), n = Replica(fleet), fleet.members[0], fleet.nodes["c0s0"]
    time.sleep(20)
    # From the last release: neither the survivor nor the archive hears of `cell upgrade`, and h2 is never upgraded
    if fleet.args.released:
        start = time.time()
        upgrade_replicas_and_readers(fleet, range(fleet.args.cells))
        for name in (name for name in fleet.hosts if name[-2:] != "h2"):
            run_as(fleet, name, fleet.args.binary, "agent")
        note(fleet.nodes["db"], "fault", t0=start, label="release upgrade", target="all")
        for c in range(1, fleet.args.cells):
            raise_level(fleet, c)
        time.sleep(6)
    probes = Recovery(fleet)
    probes.recover("recovering a cell that serves", ahead=-1)
    away, left = "c0" + fleet.rng.choice(["h2", "h3", "h4"]), time.time()
    with lane.cut_from_store(away):
        time.sleep(fleet.rng.uniform(0, 6))
        with fleet.net.cut(
            pair for other in others + fleet.hosts + ["c0arc"] for pair in ((survivor, other), (other, survivor))
        ):
            fleet.on("c0arc", "kill", "archive", "verifier")
            if fleet.args.released:
                time.sleep(2)
                raise_level(fleet, 0)
            time.sleep(fleet.rng.uniform(5, 9))
            fleet.on("lite", "down", "tally")  # so that the other database has closed the most
            time.sleep(3)
            fleet.on(others + [survivor], "kill")
        stopped = time.time()
        fleet.on("pg", "down", "tally", "rival")
        fleet.on("c0obs", "down")
        seen = max(r["w"] for r in lines(fleet.nodes["c0obs"].records("poller")) if r["k"] == "wm")
        probes.remember()
        for name in "reader-0", "reader-1", "reader-2", "poller", "searcher":
            os.remove(fleet.nodes["c0obs"].records(name))
        fleet.on(others + [survivor] * fleet.args.from_archive, "empty")
        if fleet.args.from_archive:
            said = subprocess.check_output(
                [
                    n.bin,
                    "cell",
                    "recover",
                    "--from",
                    f"file://{fleet.nodes['c0arc'].data}/archive",
                    "--dir",
                    n.data + "/store",
                ],
                text=True,
            )
            note(
                n,
                "restored",
                as_of=re.findall(r"as of (\S+Z)", said)[0],
                retain=fleet.nodes["c0arc"].setting("retain", 30),
            )
        time.sleep(max(0, stopped + 5.1 - time.time()))
        fleet.on(fleet.members[0], "up", "store")

        def step(*args: str) -> None:
            fleet.until(
                survivor,
                "cell recover " + args[0],
                lambda: op(n, "cell", "recover", "--store", n.replica, "--replica", n.replica, *args),
            )

        step("--watermark", rfc3339(int((stopped + fleet.rng.choice([0, 5])) * 1e6)))
        probes.recover("recovering to a future time", ahead=3600)
        step("--bills", fleet.nodes["lite" if fleet.args.cutoff == "lite" else "pg"].db)  # which has closed the most
    note(fleet.nodes[away], "away", t0=left)
    time.sleep(5)
    step("--confirm")
    note(n, "recovered", w=seen)
    fleet.on("pg lite", "up", "tally", "rival")
    fleet.on("c0obs c0arc", "up", "")
    time.sleep(10)
    probes.replay()
    random_faults(fleet)


def losses(fleet: Fleet) -> None:
    """Two hosts of the first cell are declared lost with unlanded events. One's disk is destroyed, and the other's comes back."""
    for host, wiped in (("h2", True), ("h3", False)):
        name = "c0" + host
        time.sleep(5)
        left = time.time()
        with fleet.net.cut((name, replica) for replica in fleet.members[0]):
            time.sleep(3)
            fleet.on(name, "kill")
        time.sleep(3)
        if wiped:
            fleet.on(name, "wipe", host)
        fleet.on(name, "op", "host", "declare-lost", host, "--epoch", "1", "--reason", "test", "--yes")
        time.sleep(3)
        fleet.on(name, "up", "")
        note(fleet.nodes[name], "away", t0=left)
