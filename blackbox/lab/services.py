"""The command line of each process that a machine runs."""

from __future__ import annotations

import glob
import os
import shutil
import sys
from collections.abc import Sequence

from blackbox.machine import Node

POSTGRES: str = shutil.which("postgres") or max(["", *glob.glob("/usr/lib/postgresql/*/bin/postgres")])
PG = os.path.dirname(POSTGRES)  # where the programs of PostgreSQL are
AS_POSTGRES = ["setpriv", "--reuid", "postgres", "--regid", "postgres", "--clear-groups"] if os.getuid() == 0 else []


Services = dict[str, list[str]]  # command lines, by the names of their services


def client_command(n: Node, *args: str) -> list[str]:
    return [sys.executable, "-B", "-m", "blackbox.clients", n.rec, *args]


def replica_services(n: Node, binary: str) -> Services:
    store = [binary, "store", f"--dir={n.data}/store", "--witness-dir=" + n.path("witness")]
    store += ["--advertise=" + n.replica, "--listen=" + n.direct(n.replica)]
    store += [f"--tls-dir={n.tls}/replica-{n.cell}-{n.stores.index(n.replica)}", *n.setting("flags", [])]
    if n.retain:
        store.append(f"--retain={n.retain}s")
    # A segment is a sixteenth of --max-bytes, and only finished segments are dropped, packed or indexed.
    if n.store_bytes:
        store.append("--max-bytes=" + n.store_bytes)
    return {"store": store}


def host_services(n: Node, binary: str, host: str) -> Services:
    agent = [binary, "agent", "--listen=" + n.path(host + ".sock"), "--store=" + ",".join(n.stores)]
    agent += ["--host=" + host, f"--dir={n.data}/{host}", f"--tls-dir={n.tls}/{host}"]
    if n.modern():
        agent += [f"--witness-dir={n.data}/witness", *n.setting("flags", [])]
    if os.path.exists(n.path(host + ".rejoin")):
        agent.append("--rejoin")
    if n.punctual:
        agent.append("--grace=1s")
    return {"agent-" + host: agent, "writer-" + host: client_command(n, "writer", host)}


def database_services(n: Node) -> Services:
    """Commits are lazy by default, so that a crash loses any that the biller did not insist on."""
    server = [PG + "/postgres", "-D", n.data + "/pg", "-h", "127.0.0.1", "-p", str(n.postgres), "-k", ""]
    return {"postgres": AS_POSTGRES + server + ["--synchronous_commit=off", "--wal_writer_delay=10s"]}


def biller_services(n: Node, binary: str) -> Services:
    tally = [binary, "tally", "--db=" + n.db, "--scratch-dir=" + n.data, f"--tls-dir={n.tls}/{n.biller}"]
    tally += ["--log-format=json", *(n.setting("flags", []) if n.modern() else [])]
    cells = ["--store=" + ",".join(c) for c in n.cells]
    s = {"tally": tally + cells}
    if n.rival:
        s["rival"] = tally + cells[::-1]
    return s | {"billwatch": client_command(n, "billwatch")}


def observer_services(n: Node) -> Services:
    readers = {f"reader-{i}": client_command(n, "reader", str(i)) for i in range(3)}
    return readers | {name: client_command(n, name) for name in ["poller", "searcher"] + ["laggard"] * bool(n.retain)}


def archiver_services(n: Node, binary: str) -> Services:
    archive = [binary, "archive", "--store=" + ",".join(n.stores), f"--to=file://{n.data}/archive", "--every=2s"]
    archive += [f"--retain={n.setting('retain', 30)}s", f"--tls-dir={n.tls}/archive"]
    return {"archive-a": archive, "archive-b": archive, "verifier": client_command(n, "verifier")}


def services(n: Node) -> Services:
    s: Services = {}
    binary = n.setting("bin", n.bin)
    if n.replica:
        s |= replica_services(n, binary)
    for host in n.agents:
        s |= host_services(n, binary, host)
    if n.postgres:
        s |= database_services(n)
    if n.biller:
        s |= biller_services(n, binary)
    if n.observer:
        s |= observer_services(n)
    if n.archiver:
        s |= archiver_services(n, binary)
    return s


def chosen(n: Node, prefixes: Sequence[str]) -> list[str]:
    return [s for s in services(n) if not prefixes or s.startswith(tuple(prefixes))]
