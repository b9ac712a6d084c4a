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


def client_command(n: Node, *args: str) -> list[str]:
    return [sys.executable, "-B", "-m", "blackbox.clients", n.rec, *args]


def services(n: Node) -> dict[str, list[str]]:
    store = ["--store", ",".join(n.stores)]
    client = client_command(n)
    s, binary = {}, n.setting("bin", n.bin)
    if n.replica:
        s["store"] = [
            binary,
            "store",
            "--dir",
            n.data + "/store",
            "--witness-dir",
            n.path("witness"),
            "--advertise",
            n.replica,
            "--listen",
            n.direct(n.replica),
            "--tls-dir",
            f"{n.tls}/replica-{n.cell}-{n.stores.index(n.replica)}",
        ]
        if n.retain:
            s["store"] += ["--retain", f"{n.retain}s"]
        s["store"] += n.setting("flags", [])
        if (
            n.store_bytes
        ):  # a segment is a sixteenth of --max-bytes, and only finished ones are dropped, packed or indexed
            s["store"] += ["--max-bytes", n.store_bytes]
    for h in n.agents:
        s["agent-" + h] = [
            binary,
            "agent",
            "--host",
            h,
            "--dir",
            f"{n.data}/{h}",
            "--listen",
            n.path(h + ".sock"),
            *store,
            "--tls-dir",
            f"{n.tls}/{h}",
        ]
        if n.modern():
            s["agent-" + h] += ["--witness-dir", n.data + "/witness", *n.setting("flags", [])]
        if os.path.exists(n.path(h + ".rejoin")):
            s["agent-" + h].append("--rejoin")
        if n.punctual:
            s["agent-" + h] += ["--grace", "1s"]
        s["writer-" + h] = client + ["writer", h]
    if n.postgres:  # lazy commits by default, so that a crash loses any that the biller did not insist on
        s["postgres"] = AS_POSTGRES + [
            PG + "/postgres",
            "-D",
            n.data + "/pg",
            "-h",
            "127.0.0.1",
            "-p",
            str(n.postgres),
            "-k",
            "",
            "-c",
            "synchronous_commit=off",
            "-c",
            "wal_writer_delay=10s",
        ]
    if n.biller:
        tally = [
            binary,
            "tally",
            "--db",
            n.db,
            "--scratch-dir",
            n.data,
            "--tls-dir",
            f"{n.tls}/{n.biller}",
            "--log-format",
            "json",
        ]
        tally += n.setting("flags", []) if n.modern() else []
        cells = ["--store=" + ",".join(c) for c in n.cells]
        s["tally"] = tally + cells
        if n.rival:
            s["rival"] = tally + cells[::-1]
        s["billwatch"] = client + ["billwatch"]
    if n.observer:
        s.update(
            {f"reader-{i}": client + ["reader", str(i)] for i in range(3)},
            poller=client + ["poller"],
            searcher=client + ["searcher"],
        )
        if n.retain:
            s["laggard"] = client + ["laggard"]
    if n.archiver:
        for name in "archive-a", "archive-b":
            s[name] = [
                binary,
                "archive",
                *store,
                "--to",
                f"file://{n.data}/archive",
                "--every",
                "2s",
                "--retain",
                "%ds" % n.setting("retain", 30),
                "--tls-dir",
                n.tls + "/archive",
            ]
        s["verifier"] = client + ["verifier"]
    return s


def chosen(n: Node, prefixes: Sequence[str]) -> list[str]:
    return [s for s in services(n) if not prefixes or s.startswith(tuple(prefixes))]
