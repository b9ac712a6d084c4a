"""Probes that need a cell, a biller or an archive of their own, beside the fleet."""

import contextlib
import glob
import http.client
import os
import pathlib
import shutil
import sqlite3
import subprocess
import tempfile
import time
from collections.abc import Callable

from blackbox.clients.bills import bills
from blackbox.connection import Client
from blackbox.lab.setup import certs, setup
from blackbox.limits import RESCUE_AFTER
from blackbox.machine import PORTS
from blackbox.probes.probe import Probe, answer, event, outcome
from blackbox.records import PROBE_TENANT, Record, micros, rfc3339

Process = subprocess.Popen[bytes]


class Aside(Probe):
    faults = [
        "empty_cell",
        "cells_come_and_go",
        "other_databases",
        "certificates",
        "rescuer",
        "spoiled_archives",
        "no_tls",
    ]

    def is_over(self) -> bool:
        return self.dealt >= len(self.faults)

    def start(self, *args: str) -> Process:
        """Runs a service until this probe ends."""
        with open(self.n.path(args[0] + ".log"), "ab") as out:
            p = subprocess.Popen([self.n.bin, *args], stdout=out, stderr=out)
        self.fleet.strays.append(p)
        self.held.callback(self.stop, p)
        return p

    def stop(self, p: Process) -> None:
        p.kill()
        p.wait()

    def wait(self, goal: str, done: Callable[[], object]) -> None:
        self.fleet.until("db", goal, done, every=0.1)

    def own_tls(self, name: str) -> str:
        return f"--tls-dir={self.n.tls}/{name}"

    def new_cell(self, own_ca: bool = False) -> Process:
        """Starts a cell of one replica, with no host."""
        root = tempfile.mkdtemp(prefix="aside-", dir=self.fleet.root + "/data")
        addr, binary = f"127.0.0.1:{self.fleet.args.port + PORTS['aside']}", self.fleet.nodes["db"].bin
        tls = (root if own_ca else self.fleet.root) + "/tls"
        if own_ca:
            certs(binary, tls, [], ["h1"])
        flags = "--addr=127.0.0.1", "--cell=side", f"--out={root}/replica", f"--ca-dir={tls}/ca"
        assert not self.command("certs", "issue", "replica", "side", *flags)["rc"]
        self.n = setup(
            root, {"data": root, "bin": binary, "tls": tls, "cells": [[addr]], "replica": addr, "proxied": 0}
        )
        self.side = "--store=side=" + addr
        store = self.start_store()
        assert not self.command("cell", "init", "--window=2s", self.side, self.own_tls("ops"))["rc"]
        return store

    def start_store(self, tls: bool = True) -> Process:
        folders = [f"--dir={self.n.data}/store", f"--witness-dir={self.n.data}/witness"]
        addr, secured = self.n.replica, [f"--tls-dir={self.n.data}/replica"] * tls
        return self.start("store", *folders, "--listen=" + addr, "--advertise=" + addr, *secured)

    def start_agent(self, host: str) -> Process:
        self.h = host
        folders = [f"--dir={self.n.data}/{host}", f"--witness-dir={self.n.data}/witness"]
        listen = "--listen=" + self.n.path(host + ".sock")
        agent = self.start("agent", "--host=" + host, *folders, listen, self.side, self.own_tls(host))
        self.wait("connect a host", lambda: self.n.agent_client(host, 2).call("GET", "/v1/status")[1].get("connected"))
        return agent

    def get(self, path: str) -> Record:
        return outcome(answer(self.n.replica_client(self.n.replica, 5), "GET", path))

    def tally(self, *flags: str) -> list[str]:
        return ["tally", "--db=" + self.n.db, "--second-db", "--scratch-dir=" + self.n.data, self.tls("biller-c"), *flags]

    def closed(self, *flags: str) -> list[Record]:
        with contextlib.suppress(subprocess.CalledProcessError):
            return bills(self.n, *flags)
        return []

    def bill_until_now(self, *flags: str) -> None:
        biller, now = self.start(*self.tally(*flags)), rfc3339(int(time.time()) * 10**6)
        self.wait("close a window", lambda: self.closed("--windows", "--from", now))
        biller.terminate()
        biller.wait()

    def refused_biller(self, case: str, *flags: str) -> None:
        before = self.closed("--windows"), self.closed()
        self.saw(case, self.command(*self.tally(*flags)), same=before == (self.closed("--windows"), self.closed()))

    def watermarks(self, seconds: float) -> list[list[float]]:
        seen: list[list[float]] = []
        end = time.time() + seconds
        while (t0 := time.time()) < end or len(seen) < 2:
            seen.append([t0, micros(self.get("/v1/watermark")["watermark"]) / 1e6, time.time()])
            time.sleep(0.1)
        return seen

    def empty_cell(self) -> None:
        store = self.new_cell()
        self.wait("raise the watermark", lambda: micros(self.get("/v1/watermark")["watermark"]) / 1e6 > time.time() - 3)
        seen = self.watermarks(2)
        self.stop(store)
        time.sleep(8)
        self.start_store()
        seen += self.watermarks(1)
        self.start_agent("h1")
        self.saw("a cell with no host", self.append(event("s", time=rfc3339(int(seen[0][1] * 1e6)))), watermarks=seen)

    def cells_come_and_go(self) -> None:
        self.new_cell()
        self.bill_until_now(self.store(0))
        self.refused_biller("adding a cell with events", self.store(0), self.store(1), "--add-cell=cell-1")
        self.bill_until_now(self.store(0), self.side, "--add-cell=side")
        self.start_agent("h1")
        began = self.append(event("s", type="claim", values={"vcpu_milli": 1, "lease_ms": 600000}))
        self.bill_until_now(self.store(0), self.side, "--drop-cell=side")
        ended = self.append(event("s", 1, values={"n": 7}))
        self.command("host", "retire", "h1", self.side, self.own_tls("ops"))
        biller = self.start(*self.tally(self.store(0), self.side, "--drop-cell=side"))
        self.wait("drop a cell", lambda: "dropped a cell" in pathlib.Path(self.n.path("tally.log")).read_text())
        self.stop(biller)
        self.bill_until_now(self.store(0))
        ran = micros(ended["saved"][0]["time"]) - micros(began["saved"][0]["time"])
        self.saw("a cell that is added and dropped", ran=ran, rows=self.closed("--tenant", PROBE_TENANT))

    def other_databases(self) -> None:
        store = self.new_cell()
        self.bill_until_now(self.side)
        self.refused_biller("a database of other cells", self.store(0))
        self.refused_biller("a database of other cells", self.side, self.store(0))
        self.stop(store)
        db = self.n.db
        self.new_cell()  # with the same name and address
        self.n.db = db
        self.refused_biller("a database of other cells", self.side)
        with contextlib.closing(sqlite3.connect(db, isolation_level=None)) as connection:
            connection.execute("pragma ignore_check_constraints = on")
            connection.execute("update biller set version = 99")
        before = pathlib.Path(db).read_bytes()
        for command in self.tally(self.side), ["bills", "--db=" + db]:
            self.saw("a database of version 99", self.command(*command), same=before == pathlib.Path(db).read_bytes())

    def certificates(self) -> None:
        self.new_cell(own_ca=True)
        tls, ca = self.n.tls, f"--ca-dir={self.n.tls}/ca"
        self.command("certs", "request", "host", "h9", f"--out={tls}/h9")
        sign = [f"--request={tls}/h9/request.pem", f"--out={tls}/signed", ca]
        for role, name in ("operator", "h9"), ("host", "h8"):
            refusal = self.command("certs", "issue", role, name, *sign)
            self.saw("a request for another role or name", refusal, issued=os.path.exists(tls + "/signed/cert.pem"))

        def status(name: str) -> int:
            return self.n.replica_client(self.n.replica, 5, name).call("GET", "/v1/watermark")[0]

        self.start_agent("h1")
        self.command("certs", "issue", "reader", "brief", "--valid=6s", f"--out={tls}/brief", ca)
        clients = [self.n.replica_client(self.n.replica, 5, name) for name in ("brief", "laggard")]
        before = [client.call("GET", "/v1/watermark")[0] for client in clients]
        time.sleep(6)
        for role, name in ("reader", "laggard"), ("host", "h1"):
            self.command("certs", "revoke", role, name, ca)
        shutil.copy(tls + "/ca/crl.pem", self.n.data + "/replica")
        time.sleep(2)
        after = [client.call("GET", "/v1/watermark")[0] for client in clients] + [status("brief"), status("laggard")]
        at = self.append(event("s"))["saved"][0]["time"]
        time.sleep(3)
        held = self.get("/v1/events")
        self.command("certs", "issue", "host", "h1", f"--out={tls}/h1-new", ca)
        shutil.copytree(tls + "/h1-new", tls + "/h1", dirs_exist_ok=True)
        self.wait("ship with a new certificate", lambda: self.get("/v1/watermark")["watermark"] > at)
        self.saw(
            "revoked and expired certificates", self.get("/v1/events"), before=before, after=after, held=held, at=at
        )

    def rescuer(self) -> None:
        """Of three dead hosts, the program gives h1's disk for h1 and for h2, and says that h3's is destroyed. h4 stays up."""
        self.new_cell()
        agents = []
        for host in "h4", "h3", "h2", "h1":
            agents.append(self.start_agent(host))
            self.append(event(host))
        program, calls = pathlib.Path(self.n.path("rescue.sh")), pathlib.Path(self.n.path("calls"))
        program.write_text(
            f'#!/bin/sh\necho "$2 $(date +%s.%N)" >>{calls}\n'
            f"""[ "$2" = h3 ] && echo '{{"destroyed": "a test"}}' || echo '{{"dir": "{self.n.data}/h1", "stopped": true}}'\n"""
        )
        program.chmod(0o700)
        calls.touch()
        rescue = ["rescue", self.side, self.own_tls("ops"), f"--after={RESCUE_AFTER}s", f"--run={program}"]

        def states() -> Record:
            return {h["host"]: h["state"] for h in self.get("/v1/hosts")["hosts"]}

        def watch(case: str, flag: str, done: Callable[[], object]) -> None:
            calls.write_text("")
            began, p = time.time(), self.start(*rescue, flag)
            self.wait("rescue a host", done)
            time.sleep(max(1, began + 2 * RESCUE_AFTER - time.time()))
            running = p.poll() is None
            self.stop(p)
            asked = [[host, float(t) - began] for host, t in map(str.split, calls.read_text().splitlines())]
            self.saw(case, asked=asked, states=states(), running=running)

        for agent in agents[1:]:
            self.stop(agent)
        watch("a rescuer with too many away", "--max-away=2", lambda: True)
        watch("a rescuer", "--max-away=3", lambda: states()["h1"] == "retired" and "h3" in calls.read_text())
        watch("a rescuer with --declare-lost", "--declare-lost", lambda: states()["h3"] == "lost")

    def spoiled_archives(self) -> None:
        archive, copy = (f"{self.fleet.nodes['c0arc'].data}/{name}" for name in ("archive", "spoiled"))
        self.wait("archive five windows", lambda: len(glob.glob(archive + "/cell=*/*/*.parquet")) > 5)
        for flaw in "none", "damaged", "missing", "gap", "no log":
            self.on("c0arc", "sig", "STOP", "archive")
            time.sleep(0.1)
            shutil.copytree(archive, copy)
            self.on("c0arc", "sig", "CONT", "archive")
            file = sorted(pathlib.Path(copy).glob("cell=*/*/*.parquet"))[2]
            if flaw == "damaged":
                data = bytearray(file.read_bytes())
                data[self.rng.randrange(len(data))] ^= 1
                file.write_bytes(data)
            if flaw in ("missing", "gap"):
                file.unlink()
            if flaw == "gap":
                next(pathlib.Path(copy).glob(f"manifests/*/*/{file.stem}.json")).unlink()
            if flaw == "no log":
                shutil.rmtree(copy + "/recovery/cell=cell-0/log")
            verified = self.command("archive", "verify", "--to=file://" + copy)
            self.saw("a sound archive" if flaw == "none" else "a spoiled archive", verified, flaw=flaw)
            shutil.rmtree(copy)

    def no_tls(self) -> None:
        self.stop(self.new_cell())
        self.start_store(tls=False)
        client = Client(lambda: http.client.HTTPConnection(self.n.replica, timeout=5))
        self.saw("another name, with no TLS", outcome(answer(client, "GET", "/v1/watermark", Host="other.invalid")))
