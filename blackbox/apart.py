"""Records a run of one cell on separate machines, whose faults you cause yourself. README.md has the steps."""

import argparse
import json
import os
import pathlib
import shutil
import signal
import sys
import time

from blackbox.clients.archive import has_archived
from blackbox.clients.bills import has_closed
from blackbox.lab import processes
from blackbox.lab.options import parser
from blackbox.lab.setup import certs, setup
from blackbox.machine import Node, note
from blackbox.records import Record, rfc3339

WINDOW, RATE = 2, 40  # seconds, and each host's events a second


def plan(folder: pathlib.Path, args: argparse.Namespace) -> None:
    """Writes what every machine needs: the program, the certificates and each machine's settings."""
    folder.mkdir()
    shutil.copy(args.binary, folder / "plimsoll")
    replicas, hosts = args.replicas.split(","), [f"h{i + 1}" for i in range(args.hosts)]
    certs(args.binary, f"{folder}/tls", [replicas], hosts)
    shared: Record = {"cells": [replicas], "fleet": hosts, "seed": args.seed, "window": WINDOW, "lines": True}
    shared |= {"origin": time.time() + args.after, "truth": args.seconds, "roaming": 2 * RATE}
    machines: Record = {f"s{i + 1}": {"replica": address} for i, address in enumerate(replicas)}
    machines |= {host: {"agents": {host: RATE}} for host in hosts}
    machines["observer"] = {"observer": True, "archiver": True, "biller": "biller-a"}
    (folder / "plan.json").write_text(json.dumps({name: shared | own for name, own in machines.items()}, indent=1))
    print(f"Copy {folder} to each machine, and within {args.after} s run there one of:", *machines)


def observe(n: Node) -> None:
    """Makes the cell, reads it until the load has been billed, and takes the last readings."""
    options = parser().parse_args([n.bin, n.rec, "0", "random", "--cells=1", "--lanes=", "--lines"])
    note(n, "options", options=vars(options))
    while not processes.op(n, "cell", "init", "--name", "cell-0", "--window", f"{WINDOW}s", "--store", ",".join(n.stores)):
        time.sleep(1)
    processes.up(n)
    time.sleep(max(0, n.origin + n.truth - n.now()))
    last = rfc3339(int(n.origin + n.truth + 10) * 10**6)
    while not has_closed(n, "--from", last) or not has_archived(n, last):
        time.sleep(1)
    processes.down(n, "searcher")
    processes.final(n)


def serve(n: Node) -> None:
    """Runs a replica or a host until it is interrupted. A host's load ends by itself."""
    processes.up(n, "")
    time.sleep(max(0, n.origin + n.truth + 3 - n.now()))
    processes.down(n, "writer")
    signal.pause()


def run(folder: pathlib.Path, args: argparse.Namespace) -> None:
    paths = {"data": f"{folder}/data/{args.machine}", "bin": f"{folder}/plimsoll", "tls": f"{folder}/tls"}
    n = setup(f"{folder}/rec/{args.machine}", json.loads((folder / "plan.json").read_text())[args.machine] | paths)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    try:
        (observe if n.observer else serve)(n)
    finally:
        processes.down(n)


def main() -> None:
    p = argparse.ArgumentParser("python3 -m blackbox.apart", description=__doc__)
    commands = p.add_subparsers(required=True)
    planner, runner = commands.add_parser("plan"), commands.add_parser("run")
    for command, do in (planner, plan), (runner, run):
        command.add_argument("folder")
        command.set_defaults(do=do)
    planner.add_argument("--binary", required=True, help="the program to check")
    planner.add_argument("--replicas", required=True, help="each replica's host:port, with commas between")
    planner.add_argument("--hosts", type=int, default=4)
    planner.add_argument("--after", type=int, default=120, help="seconds until the load starts")
    planner.add_argument("--seconds", type=int, default=300, help="of load")
    planner.add_argument("--seed", default="1")
    runner.add_argument("machine", help="one of the names that plan printed")
    args = p.parse_args()
    args.do(pathlib.Path(os.path.abspath(args.folder)), args)


if __name__ == "__main__":
    main()
