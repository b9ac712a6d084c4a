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

from blackbox.clients.archive import has_archived
from blackbox.clients.bills import has_closed
from blackbox.lab import disks, processes
from blackbox.lab.consumers import has_reached, write_settings
from blackbox.lab.processes import op, pids
from blackbox.lab.proxy import Network
from blackbox.lab.services import chosen
from blackbox.lab.setup import certs, setup
from blackbox.limits import PATIENCE, SWAP_AFTER
from blackbox.machine import Node, note
from blackbox.records import Record, rfc3339

HOSTS = {"h1": 200, "h2": 40, "h3": 20, "h4": 5}  # events a second; every cell has the same names
BEHIND = 50  # a server listens this many ports above its proxy


class Fleet:
    """The machines: for each cell five replicas (three at first), the hosts and an observer; a database; two billers."""

    def __init__(self, args: argparse.Namespace) -> None:
        self.args, self.root = args, os.path.abspath(args.run)
        self.nodes: dict[str, Node] = {}
        self.addrs = [[f"127.0.0.1:{args.port + 5 * c + i}" for i in range(5)] for c in range(args.cells)]
        self.members = [[f"c{c}s{i}" for i in range(3)] for c in range(args.cells)]
        self.crowd: list[subprocess.Popen[bytes]] = []
        self.crowd_dir = ""
        self.strays: list[subprocess.Popen[bytes]] = []  # the services that probes have started
        self.joined: dict[str, str] = {}  # the name that the signer gave to each joined machine's host
        self.origin = 0.0  # when the load starts
        self.end = 0.0  # when the faults end
        self.busy: set[str] = set()  # machines that a fault is using
        self.lock, self.net = threading.Lock(), Network(self.pid_of)

    def add(self, name: str, **settings: object) -> Node:
        """Makes a machine. The settings are fields of Node."""
        a = self.args
        shared: Record = {
            "data": f"{self.root}/data/{name}",
            "bin": os.path.abspath(a.binary),
            "tls": self.root + "/tls",
            "cells": self.addrs,
            "fleet": [*HOSTS, *self.joined.values()],
            "proxied": BEHIND,
            "punctual": a.scenario == "calm",
            "clocks": "clock" in a.lanes,
            "tagged": a.local_ids,
            "visit": (20, a.seconds - 45) if "visit" in a.lanes else (),
        }
        shared |= {
            k: getattr(a, k)
            for k in ("seed", "window", "retain", "lag", "store_bytes", "lines", "late", "port", "relay")
        }
        n = self.nodes[name] = setup(f"{self.root}/rec/{name}", shared | settings)
        if a.released:
            n.change("bin", os.path.abspath(a.released))
        return n

    def start(self) -> None:
        a, database = self.args, self.args.port + BEHIND - 1
        os.makedirs(self.root + "/rec")
        self.faults = open(self.root + "/faults.txt", "w", buffering=1)
        certs(a.released or a.binary, self.root + "/tls", self.addrs, list(HOSTS))
        self.add("db", postgres=database + BEHIND)
        self.net.forward("db", database, database + BEHIND)
        self.on("db", "up")
        note(self.nodes["db"], "options", options=vars(a))
        cells = range(a.cells)
        for c in cells:
            self.start_cell(c)
        self.start_crowd()
        if "join" in a.lanes:
            self.join_hosts()
        url = f"postgres://postgres@127.0.0.1:{database}/postgres?sslmode=disable"
        billers = self.add("pg", biller="biller-a", rival=True, db=url, serves_bills=a.consumers, history=a.history)
        billers.change("flags", self.closing_flags("pg"))
        billers.change("cells", a.cells - bool(billers.visit))
        self.on("pg", "up")
        self.until("pg", "close its first window", lambda: has_closed(billers))
        self.stop_joined()
        self.add("lite", biller="biller-b", second=True).change("flags", self.closing_flags("lite"))
        self.origin, self.rng = time.time() + 4 * a.cells, random.Random(a.seed)
        self.end = self.origin + a.seconds
        for c in cells:
            self.add_clients(c)
        self.hosts = [f"c{c}{h}" for c in cells for h in HOSTS] + list(self.joined)
        self.observers = [f"c{c}obs" for c in cells]
        self.archivers = [f"c{c}arc" for c in cells]
        visitors = ["lite", *(f"c{a.cells - 1}{h}" for h in HOSTS)] if billers.visit else []  # their lane starts them
        self.on([m for m in [*self.observers, "lite", *self.archivers, *self.hosts] if m not in visitors], "up")
        if a.consumers:
            write_settings(self.add("consumer", consumer=True, db=url, origin=self.origin, truth=a.seconds))
            self.until("pg", "make its database", lambda: self.ask_biller("/readyz") == 200)
            self.on("consumer", "up")
        time.sleep(max(0, self.origin - time.time()))

    def closing_flags(self, machine: str) -> list[str]:
        if machine in self.args.cutoff.split(","):
            return ["--close-at=cutoff"]
        return ["--by-tenant"] * (self.args.grants and machine == "pg")

    def ask_biller(self, path: str) -> int:
        n = self.nodes["pg"]
        return n.tls_client(n.address("tally"), 2).call("GET", path)[0]

    def join_hosts(self) -> None:
        """Three hosts start before their signer, and one is killed while it joins."""
        tls, names = self.root + "/tls", ["c0j1", "c0j2", "c0j3"]
        for command in (
            ["signer", f"--out={tls}/signer", "--addr=127.0.0.1"],
            ["token", "--prefix=web", f"--out={tls}/token"],
        ):
            subprocess.run([self.args.binary, "certs", *command, f"--ca-dir={tls}/ca"], check=True)
        for replica in glob.glob(tls + "/replica-*"):
            if not os.path.exists(replica + "/host-ca.pem"):
                shutil.copy(tls + "/ca/host-ca.pem", replica)
        self.add("signer", signer=True)
        for name in names:
            self.add(name, agents={"unnamed": 0}, joins=True)
        self.on([*names, "signer"], "up", "agent", "signer")
        time.sleep(random.Random(self.args.seed).random())
        self.on(names[0], "kill", "agent")
        self.on(names[0], "up", "agent")
        for name in names:
            assert self.until(name, "join", lambda: self.agent(name).get("connected"))
            self.joined[name] = self.agent(name)["host"]

    def stop_joined(self) -> None:
        """Stops the joined agents until the load begins. They hold the watermark meanwhile, and the judge must know of their absence."""
        for name, host in self.joined.items():
            note(self.nodes[name], "down", args=["agent"], hosts=[host])
            processes.down(self.nodes[name], "agent")

    def start_cell(self, c: int) -> None:
        addrs, has_spare = self.addrs[c], "spare" in self.args.lanes
        for i, addr in enumerate(addrs):
            self.add(f"c{c}s{i}", cell=c, replica=addr).change("flags", [f"--swap-after={SWAP_AFTER}s"] * has_spare)
            port = int(addr.split(":")[1])
            self.net.forward(f"c{c}s{i}", port, port + BEHIND)
        self.on(self.members[c], "up")
        store, window = ["--store", ",".join(addrs[:3])], f"{self.args.window}s"
        assert op(self.nodes[f"c{c}s0"], "cell", "init", "--name", f"cell-{c}", "--window", window, *store)
        if has_spare:
            spare, command = f"c{c}s3", ["cell", "add", "--replica", addrs[3], *store, "--spare"]
            self.on(spare, "up")
            assert self.until(spare, "cell add --spare", lambda: op(self.nodes[spare], *command))
            self.members[c].append(spare)

    def add_clients(self, c: int) -> None:
        """Makes a cell's observer, its archiver, its hosts, and a machine for a clone of each host."""
        a = self.args
        self.add(f"c{c}obs", cell=c, observer=True, origin=self.origin)
        for h, rate in HOSTS.items():
            self.add(
                f"c{c}{h}",
                cell=c,
                agents={h: rate},
                origin=self.origin,
                roaming=80 * a.cells,
                truth=a.seconds,
                tracker=a.trackers,
                daemon="daemon" in a.lanes,
            )
            self.add(f"c{c}{h}x", cell=c, agents={h: 20}, origin=self.origin, seed="clone")
            self.draw_flags(f"c{c}{h}", first=True)
        for name, host in self.joined.items():
            self.add(name, agents={host: 20}, joins=True, origin=self.origin, roaming=80 * a.cells, truth=a.seconds)
            self.draw_flags(name, first=True)
        archiver = self.add(f"c{c}arc", cell=c, archiver=True)
        if a.released and a.from_archive:
            archiver.change("retain", 600)  # the upgrade delays the recovery, and the judge needs the whole log

    def start_crowd(self) -> None:
        """Idle hosts, which make the first cell large enough to ship lazily. Every other one may be dropped."""
        if not self.args.crowd:
            return
        self.crowd_dir = tempfile.mkdtemp(prefix="history-crowd-", dir="/dev/shm")
        for i in range(self.args.crowd):
            name, d = f"idle{i}", f"{self.crowd_dir}/{i}"
            issue = ["certs", "issue", "host", name, f"--out={d}.tls", f"--ca-dir={self.root}/tls/ca"]
            subprocess.run([self.args.binary, *issue], check=True, stdout=subprocess.DEVNULL)
            agent = [self.args.binary, "agent", "--host=" + name, "--dir=" + d, f"--listen={d}.sock"]
            agent += [f"--witness-dir={d}.witness", f"--tls-dir={d}.tls", "--store=cell-0=" + ",".join(self.addrs[0][:3])]
            agent += ["--allow-volatile", *["--ack=landed"] * (i % 2)]
            with open(self.root + "/crowd.log", "ab") as out:
                self.crowd.append(subprocess.Popen(agent, stdout=out, stderr=out, env=os.environ | {"GOMAXPROCS": "1"}))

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
        note(self.nodes["db"], "catalogs", files=len(glob.glob(self.root + "/data/*/store/log/*.cat")))
        last = rfc3339(int(time.time() + 6) * 10**6)
        self.until(
            "pg",
            "close the last windows",
            lambda: all(has_closed(self.nodes[b], "--from", last) for b in ("pg", "lite")),
        )
        if self.args.consumers:
            self.finish_consumers(last)
        self.on(self.observers, "down", "searcher")
        for name in self.archivers:
            self.until(name, "archive the last windows", lambda: has_archived(self.nodes[name], last))
        with concurrent.futures.ThreadPoolExecutor(8) as pool:
            list(pool.map(lambda name: self.on(name, "final"), self.observers + ["pg", "lite"] + self.archivers))

    def finish_consumers(self, last: str) -> None:
        self.on("consumer", "down", "usage", "deliver-webhook")
        self.on("consumer", "up", "deliver-webhook")  # a start offers the refused rows again
        for name in "stream", "follow", "webhook", "kafka", "stripe":
            self.until(
                "consumer", "deliver to " + name, lambda: has_reached(self.nodes["consumer"], name, last), every=2
            )
        self.on("consumer", "down", "deliver", "stream", "follow")

    def stop(self) -> None:
        for p in self.crowd + self.strays:
            p.kill()
        for p in self.crowd + self.strays:
            p.wait()
        if self.crowd_dir:
            shutil.rmtree(self.crowd_dir)
        for t0, t1 in self.net.pauses:
            note(self.nodes["db"], "starved", t0=t0, t1=t1)
        for t0, t1 in self.net.crowded:
            note(self.nodes["db"], "crowded", t0=t0, t1=t1)
        self.on([name for name in self.nodes if "obs" in name] + list(self.nodes)[::-1], "down")

    def on(self, names: str | Sequence[str], verb: str, *args: object) -> None:
        for name in names.split() if isinstance(names, str) else names:
            note(self.nodes[name], verb, args=args)
            getattr(disks if hasattr(disks, verb) else processes, verb)(self.nodes[name], *args)
            if verb in ("down", "kill"):
                note(self.nodes[name], "stopped", args=args)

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
