"""Makes a machine's settings and directories, and the certificates of a run."""

from __future__ import annotations

import argparse
import json
import os
import shutil
import subprocess
import time
from collections.abc import Sequence

from blackbox.lab.services import AS_POSTGRES, PG


def setup(argv: Sequence[str]) -> None:
    p = argparse.ArgumentParser()
    p.add_argument("rec", help="where records go: not on the disk under test")
    for flag in ("data", "bin", "tls", "stores", "fleet"):
        p.add_argument("--" + flag, required=True)
    p.add_argument(
        "--cell",
        type=int,
        default=0,
        help="this machine's cell: an index into --stores, where semicolons separate cells",
    )
    p.add_argument("--proxied", type=int, default=0, help="replicas listen this many ports above their addresses")
    p.add_argument(
        "--retain", type=int, help="the replicas' --retain in seconds; the observer then runs a slow registered reader"
    )
    p.add_argument(
        "--lag", type=int, default=45, help="how far that reader stays behind; the biller holds back up to 20 windows"
    )
    p.add_argument("--store-bytes", help="the replicas' --max-bytes")
    p.add_argument("--replica")
    p.add_argument(
        "--archiver", action="store_true", help="runs two archivers of the cell, and `archive verify` beside them"
    )
    p.add_argument("--clocks", action="store_true", help="allows the verb offset")
    p.add_argument(
        "--tagged", action="store_true", help="sends each id as a label too, so that the agents may use --local-ids"
    )
    p.add_argument("--agents", default="", help="HOST:EVENTS_PER_SECOND,...")
    p.add_argument(
        "--roaming", type=float, default=300, help="events a second, in the whole fleet, of sandboxes that change hosts"
    )
    p.add_argument("--pace", type=float, default=0, help="seconds between a lane's requests, to save CPU")
    p.add_argument("--seed", default="0", help="of the load; this and the next two must be the same on every machine")
    p.add_argument("--origin", type=float, default=0, help="when the load starts, in Unix seconds")
    p.add_argument("--truth", type=float, default=0, help="for how many seconds from --origin truth.py's sandboxes run")
    p.add_argument("--punctual", action="store_true", help="no old or future times, and a --grace of 1s")
    p.add_argument("--lines", action="store_true", help="events have sizes and dimensions")
    p.add_argument("--late", action="store_true", help="the daemon sometimes holds its changes back for up to 7 s")
    p.add_argument("--biller", help="the name of its certificate")
    p.add_argument("--db", help="the biller's database; by default a SQLite file")
    p.add_argument(
        "--rival",
        action="store_true",
        help="runs a second biller on the same database, with the cells in the other order",
    )
    p.add_argument("--postgres", type=int, metavar="PORT", help="runs a PostgreSQL server on loopback")
    p.add_argument("--observer", action="store_true")
    p.add_argument("--window", type=int, default=2)
    c = vars(p.parse_args(argv))
    c.update(
        cells=[x.split(",") for x in c.pop("stores").split(";")],
        db=c["db"] or c["data"] + "/bills.db",
        fleet=c["fleet"].split(","),
        anchor=time.time() - time.monotonic(),
        agents={a.split(":")[0]: float(a.split(":")[1]) for a in c["agents"].split(",") if a},
    )
    for d in (c["rec"], c["data"]):
        os.makedirs(d, exist_ok=True)
    if c["postgres"]:
        os.mkdir(c["data"] + "/pg")
        if AS_POSTGRES:
            shutil.chown(c["data"] + "/pg", "postgres")
        subprocess.run(
            AS_POSTGRES
            + [PG + "/initdb", "-N", "-D", c["data"] + "/pg", "-U", "postgres", "-A", "trust", "-E", "UTF8"],
            check=True,
            stdout=subprocess.DEVNULL,
            cwd="/",
        )
    with open(c["rec"] + "/config.json", "w") as f:
        json.dump(c, f)


def certs(binary: str, tls: str, stores: str, fleet: str) -> None:
    def run(*args: str) -> None:
        subprocess.run([binary, "certs", *args, "--ca-dir", tls + "/ca"], check=True, stdout=subprocess.DEVNULL)

    run("ca")
    for cell, addrs in enumerate(stores.split(";")):
        for i, a in enumerate(addrs.split(",")):
            run(
                "issue",
                "replica",
                f"replica-{cell}-{i}",
                "--addr",
                a.split(":")[0],
                "--out",
                f"{tls}/replica-{cell}-{i}",
            )
    for role, name in (
        [("host", h) for h in fleet.split(",")]
        + [("reader", r) for r in ("watcher", "laggard", "biller-a", "biller-b", "biller-c", "archive")]
        + [("operator", "ops")]
    ):
        run("issue", role, name, "--out", f"{tls}/{name}")
