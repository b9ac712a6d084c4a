"""The machines of one run, all on loopback and under TLS."""

from __future__ import annotations

import argparse
import concurrent.futures
import contextlib
import glob
import os
import random
import re
import shutil
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any

from blackbox.clients.bills import bills
from blackbox.lab import disks, processes
from blackbox.lab.processes import op, pids
from blackbox.lab.proxy import Network
from blackbox.lab.services import chosen
from blackbox.lab.setup import certs, setup
from blackbox.limits import SWAP_AFTER
from blackbox.machine import Node, note
from blackbox.records import (
    Record,
    rfc3339,
)

HOSTS = {"h1": 200, "h2": 40, "h3": 20, "h4": 5}  # events a second; every cell has the same names
BEHIND = 50  # a server listens this many ports above its proxy
PATIENCE = 90  # seconds in which a replica must be ready again, or a command succeed


class Fleet:
    """The machines: for each cell five replicas (three at first), the hosts and an observer; a database; two billers."""

    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.root = args, os.path.abspath(args.run)
        self.nodes: dict[str, Node] = {}
        self.addrs = [[f"127.0.0.1:{args.port + 5 * c + i}" for i in range(5)] for c in range(args.cells)]
        self.members = [[f"c{c}s{i}" for i in range(3)] for c in range(args.cells)]
        self.from_0_1 = (
            bool(args.released)
            and "--grants"
            not in subprocess.run(
                [args.released, "agent", "--help"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
            ).stdout
        )
        self.crowd: list[subprocess.Popen[bytes]] = []
        self.crowd_dir = ""
        self.busy: set[str] = set()  # machines that a fault is using
        self.lock, self.net = threading.Lock(), Network(self.pid_of)

    def start(self) -> None:
        a, stores, database = self.args, ";".join(map(",".join, self.addrs)), self.args.port + BEHIND - 1
        os.makedirs(self.root + "/rec")
        self.faults = open(self.root + "/faults.txt", "w", buffering=1)
        certs(a.released or a.binary, self.root + "/tls", stores, ",".join(HOSTS))

        def add(name: str, *flags: object) -> None:
            setup(
                [
                    str(x)
                    for x in (
                        f"{self.root}/rec/{name}",
                        "--data",
                        f"{self.root}/data/{name}",
                        "--bin",
                        os.path.abspath(a.binary),
                        "--tls",
                        self.root + "/tls",
                        "--stores",
                        stores,
                        "--fleet",
                        ",".join(HOSTS),
                        "--proxied",
                        BEHIND,
                        "--seed",
                        a.seed,
                        "--window",
                        a.window,
                        *flags,
                        *(["--retain", a.retain, "--lag", a.lag] if a.retain else []),
                        *(["--store-bytes", a.store_bytes] if a.store_bytes else []),
                        *(["--punctual"] if a.scenario == "calm" else []),
                        *(["--clocks"] if "clock" in a.lanes else []),
                        *(["--tagged"] if a.local_ids else []),
                        *["--lines"] * a.lines,
                        *["--late"] * a.late,
                    )
                ]
            )
            self.nodes[name] = Node(f"{self.root}/rec/{name}")
            self.nodes[name].change("level2", a.level2 and not a.released)
            if a.released:
                self.nodes[name].change("bin", os.path.abspath(a.released))
                self.nodes[name].change("from_0_1", self.from_0_1)

        add("db", "--postgres", database + BEHIND)
        self.net.forward("db", database, database + BEHIND)
        self.on("db", "up")
        for c, addrs in enumerate(self.addrs):
            for i, addr in enumerate(addrs):
                add(f"c{c}s{i}", "--cell", c, "--replica", addr)
                self.nodes[f"c{c}s{i}"].change("flags", ["--swap-after", f"{SWAP_AFTER}s"] * ("spare" in a.lanes))
                self.net.forward(f"c{c}s{i}", int(addr.split(":")[1]), int(addr.split(":")[1]) + BEHIND)
            self.on(self.members[c], "up")
            assert op(
                self.nodes[f"c{c}s0"],
                "cell",
                "init",
                "--name",
                f"cell-{c}",
                "--window",
                f"{a.window}s",
                "--store",
                ",".join(addrs[:3]),
            )
            if "spare" in a.lanes:
                self.on(f"c{c}s3", "up")
                assert self.until(
                    f"c{c}s3",
                    "cell add --spare",
                    lambda: op(
                        self.nodes[f"c{c}s3"],
                        "cell",
                        "add",
                        "--replica",
                        addrs[3],
                        "--store",
                        ",".join(addrs[:3]),
                        "--spare",
                    ),
                )
                self.members[c].append(f"c{c}s3")
        self.start_crowd()
        add(
            "pg",
            "--biller",
            "biller-a",
            "--rival",
            "--db",
            f"postgres://postgres@127.0.0.1:{database}/postgres?sslmode=disable",
        )
        add("lite", "--biller", "biller-b")
        self.nodes["pg"].change("flags", ["--by-tenant"] * a.grants)
        self.origin, self.rng = time.time() + 4 * a.cells, random.Random(a.seed)
        for c in range(a.cells):
            add(f"c{c}obs", "--cell", c, "--observer", "--origin", self.origin)
            for h, rate in HOSTS.items():
                add(
                    f"c{c}{h}",
                    "--cell",
                    c,
                    "--agents",
                    f"{h}:{rate}",
                    "--roaming",
                    80 * a.cells,
                    "--origin",
                    self.origin,
                    "--truth",
                    a.seconds,
                    "--pace",
                    0.15,
                )
                add(
                    f"c{c}{h}x",
                    "--cell",
                    c,
                    "--agents",
                    f"{h}:20",
                    "--roaming",
                    0,
                    "--origin",
                    self.origin,
                    "--pace",
                    0.15,
                    "--seed",
                    "clone",
                )
                self.draw_flags(f"c{c}{h}", first=True)
            add(f"c{c}arc", "--cell", c, "--archiver")
            if (
                a.released and a.from_archive
            ):  # the upgrade delays the recovery, and the checker needs the whole log after it
                self.nodes[f"c{c}arc"].change("retain", 600)
        self.hosts, self.observers = (
            [f"c{c}{h}" for c in range(a.cells) for h in HOSTS],
            [f"c{c}obs" for c in range(a.cells)],
        )
        self.archivers = [f"c{c}arc" for c in range(a.cells)]
        self.on(self.observers + ["pg", "lite"] + self.archivers * (not self.from_0_1) + self.hosts, "up")
        self.end = self.origin + a.seconds
        time.sleep(max(0, self.origin - time.time()))

    def start_crowd(self) -> None:
        """Idle hosts, which make the first cell large enough to ship lazily. Every other one may be dropped."""
        if not self.args.crowd:
            return
        self.crowd_dir = tempfile.mkdtemp(prefix="history-crowd-", dir="/dev/shm")
        for i in range(self.args.crowd):
            name, d = f"idle{i}", f"{self.crowd_dir}/{i}"
            subprocess.run(
                [
                    self.args.binary,
                    "certs",
                    "issue",
                    "host",
                    name,
                    "--out",
                    d + ".tls",
                    "--ca-dir",
                    self.root + "/tls/ca",
                ],
                check=True,
                stdout=subprocess.DEVNULL,
            )
            with open(self.root + "/crowd.log", "ab") as out:
                self.crowd.append(
                    subprocess.Popen(
                        [
                            self.args.binary,
                            "agent",
                            "--host",
                            name,
                            "--dir",
                            d,
                            "--listen",
                            d + ".sock",
                            "--witness-dir",
                            d + ".witness",
                            "--tls-dir",
                            d + ".tls",
                            "--store",
                            ",".join(self.addrs[0][:3]),
                            "--allow-volatile",
                            *["--ack=landed"] * (i % 2),
                        ],
                        stdout=out,
                        stderr=out,
                        env=os.environ | {"GOMAXPROCS": "1"},
                    )
                )

    def disposable(self, name: str) -> bool:
        """Whether a host always has --ack landed. c1h1 never has, and each h4 draws its mode at every start."""
        return self.args.landed and name != "c1h1" and name[-2:] != "h4"

    def draw_flags(self, name: str, first: bool = False) -> None:
        """The flags that may change at any restart."""
        grants, local = (
            self.args.grants and (first or self.rng.random() < 0.9),
            self.args.local_ids and self.rng.random() < 0.6,
        )
        landed = self.disposable(name) or self.args.landed and name[-2:] == "h4" and self.rng.random() < 0.5
        grants = grants and (not self.args.landed or name == "c1h1")
        self.nodes[name].change(
            "flags",
            ["--grants", "--grant-idle", self.rng.choice(["1s", "3s"])] * grants
            + ["--local-ids"] * local
            + ["--ack=landed"] * landed,
        )

    def finish(self) -> None:
        """Stops the writers, and waits until the bills have passed their last events."""
        time.sleep(max(0, self.end - time.time()) + 3)
        self.on(self.hosts, "down", "writer")
        if self.crowd:
            pace = re.search(r"^plimsoll_store_pace_seconds (\S+)", str(self.ask(self.leader(0), "/metrics")[1]), re.M)
            note(
                self.nodes["db"],
                "crowd",
                hosts_up=sum(p.poll() is None for p in self.crowd),
                started=len(self.crowd),
                pace=pace and float(pace[1]),
            )
        note(self.nodes["db"], "packs", files=len(glob.glob(self.root + "/data/*/store/log/*.pack")))
        last = rfc3339(int(time.time() + 6) * 10**6)
        self.until(
            "pg",
            "close the last windows",
            lambda: all(bills(self.nodes[b], "--windows", "--from", last) for b in ("pg", "lite")),
        )
        self.on(self.observers, "down", "searcher")
        for name in self.archivers:
            self.until(
                name,
                "archive the last windows",
                lambda: any(
                    m.split("-")[0] >= re.sub(r"[-:]|\.\d*", "", last)
                    for _, _, files in os.walk(self.nodes[name].data + "/archive")
                    for m in files
                    if m.endswith(".json") and m[0].isdigit()
                ),
            )
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda name: self.on(name, "final"), self.observers + ["pg", "lite"] + self.archivers))

    def stop(self) -> None:
        for p in self.crowd:
            p.kill()
        for p in self.crowd:
            p.wait()
        if self.crowd_dir:
            shutil.rmtree(self.crowd_dir)
        for t0, t1 in self.net.pauses:
            note(self.nodes["db"], "starved", t0=t0, t1=t1)
        self.on([name for name in self.nodes if "obs" in name] + list(self.nodes)[::-1], "down")

    def on(self, names: str | Sequence[str], verb: str, *args: object) -> None:
        for name in names.split() if isinstance(names, str) else names:
            note(self.nodes[name], verb, args=args)
            getattr(disks if hasattr(disks, verb) else processes, verb)(self.nodes[name], *args)

    def until(self, name: str, goal: str, done: Callable[[], object], every: float = 0.3) -> bool:
        deadline = time.time() + PATIENCE
        while not done():
            if time.time() > deadline:
                note(self.nodes[name], "stuck", name=name, goal=goal)
                return False
            time.sleep(every)
        return True

    def pid_of(self, name: str) -> int | None:
        """The Plimsoll process of a machine. The two billers of one database go by tally and rival."""
        n = self.nodes.get(name, self.nodes.get("pg"))
        if n:
            for service in chosen(n, ("store", "agent", "tally", "archive") if name in self.nodes else [name]):
                return (pids(n, service) or (0, 0))[1]
        return None

    def ask(self, name: str, path: str) -> tuple[int, Any]:
        n = self.nodes[name]
        return n.replica_client(n.replica, 0.5).call("GET", path)

    def agent(self, name: str) -> Record:
        n = self.nodes[name]
        s, status = n.agent_client(next(iter(n.agents)), 2).call("GET", "/v1/status")
        return dict(status) if s == 200 else {}

    def leader(self, c: int) -> str:
        terms = [
            (r["term"], name)
            for name in self.members[c]
            for s, r in [self.ask(name, "/v1/status")]
            if s == 200 and r["role"] == "leader"
        ]
        return max(terms, default=(0, self.members[c][0]))[1]

    @contextlib.contextmanager
    def using(self, *names: str) -> Iterator[None]:
        while True:
            with self.lock:
                if self.busy.isdisjoint(names):
                    self.busy.update(names)
                    break
            time.sleep(0.05)
        try:
            yield
        finally:
            self.busy.difference_update(names)
