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
    subprocess.run([binary, "certs", "ca", f"--ca-dir={tls}/ca"], check=True, stdout=subprocess.DEVNULL)
    issue_all(binary, tls, cells, hosts)


def issue_all(binary: str, tls: str, cells: list[list[str]], hosts: list[str]) -> None:
    def issue(role: str, name: str, *flags: str) -> None:
        command = [binary, "certs", "issue", role, name, f"--out={tls}/{name}", f"--ca-dir={tls}/ca", *flags]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    for cell, addrs in enumerate(cells):
        for i, addr in enumerate(addrs):
            issue("replica", f"replica-{cell}-{i}", "--addr=" + addr.split(":")[0], f"--cell=cell-{cell}")
    for host in hosts:
        issue("host", host)
    for reader in "watcher", "laggard", "archive":
        issue("reader", reader)
    for biller in "biller-b", "biller-c":
        issue("biller", biller)
    issue("biller", "biller-a", "--addr=127.0.0.1")
    issue("operator", "ops")
