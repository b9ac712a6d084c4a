"""Makes a machine's settings and directories, and the certificates of a run."""

from __future__ import annotations

import json
import os
import shutil
import subprocess
import time

from blackbox.lab.services import AS_POSTGRES, PG
from blackbox.machine import Node
from blackbox.records import Record


def setup(rec: str, settings: Record) -> Node:
    """Makes a machine whose records go in `rec`. The settings are the fields of Node."""
    for folder in rec, settings["data"]:
        os.makedirs(folder, exist_ok=True)
    with open(rec + "/config.json", "w") as f:
        json.dump({"db": settings["data"] + "/bills.db", "anchor": time.time() - time.monotonic()} | settings, f)
    n = Node(rec)
    if n.postgres:
        os.mkdir(n.data + "/pg")
        if AS_POSTGRES:
            shutil.chown(n.data, "postgres")
            shutil.chown(n.data + "/pg", "postgres")
        initdb = [PG + "/initdb", "--no-sync", "--username=postgres", "--auth=trust", "--encoding=UTF8", n.data + "/pg"]
        subprocess.run(AS_POSTGRES + initdb, check=True, stdout=subprocess.DEVNULL, cwd="/")
    return n


def certs(binary: str, tls: str, cells: list[list[str]], hosts: list[str]) -> None:
    def run(*args: str) -> None:
        subprocess.run([binary, "certs", *args, "--ca-dir", tls + "/ca"], check=True, stdout=subprocess.DEVNULL)

    run("ca")
    for cell, addrs in enumerate(cells):
        for i, a in enumerate(addrs):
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
        [("host", h) for h in hosts]
        + [("reader", r) for r in ("watcher", "laggard", "biller-a", "biller-b", "biller-c", "archive")]
        + [("operator", "ops")]
    ):
        run("issue", role, name, "--out", f"{tls}/{name}", *["--addr=127.0.0.1"] * (name == "biller-a"))
