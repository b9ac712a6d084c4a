"""Verifies the archive during a run, and reads all of it at the end."""

from __future__ import annotations

import glob
import itertools
import json
import os
import re
import subprocess
import time

from blackbox.clients.searches import parquet
from blackbox.machine import Node
from blackbox.records import Record


def verify(n: Node) -> Record:
    t0 = n.now()
    r = subprocess.run([n.bin, "archive", "verify", "--to", f"file://{n.data}/archive"], capture_output=True, text=True)
    return {"t0": t0, "t1": n.now(), "rc": r.returncode, "said": (r.stdout + r.stderr)[-600:]}


def verifier(n: Node) -> None:
    log = n.log("archive")
    while True:
        time.sleep(4)
        if glob.glob(n.data + "/archive/manifests/cell=*/*/*.json") + glob.glob(n.data + "/archive/cell=*/*/*.json"):
            log(k="verify", **verify(n))


def has_archived(n: Node, start: str) -> bool:
    """Whether the archive has the manifest of a window that starts at or after that time."""
    names = (name for _, _, files in os.walk(n.data + "/archive") for name in files if name.endswith(".json"))
    return any(name[0].isdigit() and name.split("-")[0] >= re.sub(r"[-:]|\.\d*", "", start) for name in names)


def final_archive(n: Node) -> None:
    log = n.log("archive")
    log(k="verify", last=True, **verify(n))
    for path in sorted(glob.glob(n.data + "/archive/manifests/cell=*/*/*.json")):
        with open(path) as f:
            log(k="archived", m=json.load(f)["content"])
    if (rows := parquet(n.data + "/archive/cell=*/*/*.parquet")) is not None:
        for path, events in itertools.groupby(rows, lambda row: row[0]):
            log(k="file", name=os.path.basename(path), ev=[row[1] for row in events])
