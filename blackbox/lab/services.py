"""The command line of each process that a machine runs."""

from __future__ import annotations

import glob
import os
import shutil
import sys
from collections.abc import Sequence

from blackbox.account import CUSTOMERS, METERS
from blackbox.limits import JOINED_VALID
from blackbox.machine import Node
from blackbox.records import rfc3339

POSTGRES: str = shutil.which("postgres") or max(["", *glob.glob("/usr/lib/postgresql/*/bin/postgres")])
PG = os.path.dirname(os.path.realpath(POSTGRES))  # where the programs of PostgreSQL are
AS_POSTGRES = ["setpriv", "--reuid", "postgres", "--regid", "postgres", "--clear-groups"] if os.getuid() == 0 else []


Services = dict[str, list[str]]  # command lines, by the names of their services


def client_command(n: Node, *args: str) -> list[str]:
    return [sys.executable, "-B", "-m", "blackbox.clients", n.rec, *args]


def replica_services(n: Node, binary: str) -> Services:
    store = [binary, "store", f"--dir={n.data}/store", "--witness-dir=" + n.path("witness")]
    store += ["--advertise=" + n.replica, "--listen=" + n.direct(n.replica)]
    store += [f"--tls-dir={n.tls}/replica-{n.cell}-{n.stores.index(n.replica)}", *n.setting("flags", [])]
    if n.relay:
        store.append("--relay-from=1")
    if n.retain:
        store.append(f"--retain={n.retain}s")
    # A segment is a sixteenth of --max-bytes, and only finished segments are dropped or indexed.
    if n.store_bytes:
        store.append("--max-bytes=" + n.store_bytes)
    return {"store": store}


def host_services(n: Node, binary: str, host: str) -> Services:
    agent = [binary, "agent", "--listen=" + n.path(host + ".sock"), n.store_flag(n.cell)]
    if n.joins:
        agent += ["--join=https://" + n.address("signer"), f"--join-token-file={n.tls}/token", f"--dir={n.data}/joined"]
    else:
        agent += ["--host=" + host, f"--dir={n.data}/{host}", f"--tls-dir={n.tls}/{host}"]
    agent += [f"--witness-dir={n.data}/witness", *n.setting("flags", [])]
    if os.path.exists(n.path(host + ".rejoin")):
        agent.append("--rejoin")
    if n.punctual:
        agent.append("--grace=1s")
    daemons = ["writer"] + ["tracker"] * n.tracker + ["daemon"] * n.daemon
    return {"agent-" + host: agent} | {f"{name}-{host}": client_command(n, name, host) for name in daemons}


def database_services(n: Node) -> Services:
    """Commits are lazy by default, so that a crash loses any that the biller did not insist on."""
    server = [PG + "/postgres", "-D", n.data + "/pg", "-h", "127.0.0.1", "-p", str(n.postgres), "-k", ""]
    return {"postgres": AS_POSTGRES + server + ["--synchronous_commit=off", "--wal_writer_delay=10s"]}


def biller_services(n: Node, binary: str) -> Services:
    tally = [binary, "tally", "--db=" + n.db, "--scratch-dir=" + n.data, f"--tls-dir={n.tls}/{n.biller}"]
    tally += ["--log-format=json", *n.setting("flags", []), *n.setting("cell_flags", [])]
    tally += ["--second-db"] * n.second
    tally += [f"--history={n.history}s"] * bool(n.history)
    cells = [n.store_flag(c) for c in range(n.setting("cells", len(n.cells)))]
    s = {"tally": tally + cells}
    if n.rival:
        s["rival"] = tally + cells[::-1]
    if n.serves_bills:
        s = {name: command + ["--metrics-listen=" + n.address(name)] for name, command in s.items()}
    return s | {"billwatch": client_command(n, "billwatch")}


def consumer_services(n: Node) -> Services:
    standin = os.path.dirname(n.bin) + "/standin"
    account = [",".join(m["event_name"] for m in METERS), ",".join(CUSTOMERS), rfc3339(int(n.origin + n.truth) * 10**6)]
    s = {name: client_command(n, name) for name in ("webhook", "stream", "follow", "usage")}
    s["kafka"] = [standin, "kafka", n.address("kafka"), n.data + "/kafka"]
    s["stripe"] = [standin, "stripe", n.address("stripe"), n.records("stripe"), *account]
    receivers = {
        "webhook": [f"--to=http://{n.address('webhook')}/bills", f"--secret-file={n.data}/webhook.key"],
        "kafka": [f"--to=kafka://{n.address('kafka')}/bills"],
        "stripe": [
            "--to=stripe:http://" + n.address("stripe"),
            f"--secret-file={n.data}/stripe.key",
            f"--mapping={n.data}/stripe.yaml",
        ],
    }
    for name, flags in receivers.items():
        s["deliver-" + name] = [n.bin, "deliver", "--db=" + n.db, f"--state={n.data}/{name}.db", *flags]
    return s


def signer_services(n: Node) -> Services:
    flags = [f"--tls-dir={n.tls}/signer", "--listen=" + n.address("signer"), f"--valid={JOINED_VALID}s"]
    return {"signer": [n.bin, "certs", "serve", *flags]}


def observer_services(n: Node) -> Services:
    readers = {f"reader-{i}": client_command(n, "reader", str(i)) for i in range(3)}
    return readers | {name: client_command(n, name) for name in ["poller", "searcher"] + ["laggard"] * bool(n.retain)}


def archiver_services(n: Node, binary: str) -> Services:
    archive = [binary, "archive", n.store_flag(n.cell), f"--to=file://{n.data}/archive", "--every=2s"]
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
    if n.consumer:
        s |= consumer_services(n)
    if n.signer:
        s |= signer_services(n)
    if n.observer:
        s |= observer_services(n)
    if n.archiver:
        s |= archiver_services(n, binary)
    return s


def chosen(n: Node, prefixes: Sequence[str]) -> list[str]:
    return [s for s in services(n) if not prefixes or s.startswith(tuple(prefixes))]
