#!/usr/bin/env python3
"""A sandbox daemon whose bills survive its crashes and its agent's. It takes orders as lines of JSON,
and answers each once it is saved. Kill it at any moment, and start it again.

    plimsoll up &
    PYTHONPATH=clients/python python3 examples/daemon.py --runtime /tmp/sandboxes
    {"tenant": "acme", "sandbox": "sb-1", "step": "start", "vcpu_milli": 2000}
    {"tenant": "acme", "sandbox": "sb-1", "step": "resize", "vcpu_milli": 2000, "sizes": {"gpu": 1}, "dimensions": {"gpu_type": "h100"}}
    {"tenant": "acme", "sandbox": "sb-1", "step": "end", "meters": {"egress": 512}, "dimensions": {"gpu_type": "h100"}}
"""

import argparse
import json
import os
import sys
import threading
import uuid
from datetime import datetime, timedelta
from pathlib import Path
from typing import Any
from urllib.parse import quote_plus

from plimsoll import Agent, Change, Error, Name, Size, Tracker, Uptime, now


def parse(order: dict[str, Any]) -> Change:
    name = Name(order["tenant"], order["sandbox"])
    size = Size(order.get("vcpu_milli", 0), order.get("memory_mib", 0))
    return Change(
        name, order["step"], datetime.fromisoformat(order["at"]), size, order.get("meters") or {}, order.get("labels") or {},
        sizes=order.get("sizes"), dimensions=order.get("dimensions"), id=order.get("id", ""),
        uptime=Uptime(**order["uptime"]) if "uptime" in order else None,
    )


class Runtime:
    """Stands in for whatever runs the sandboxes, and outlives the daemon as that would. It is a directory
    with a file of changes for each sandbox. A change has happened once it is in the file."""

    def __init__(self, directory: Path) -> None:
        directory.mkdir(parents=True, exist_ok=True)
        self._directory = directory

    def _path(self, name: Name) -> Path:
        return self._directory / f"{quote_plus(name.tenant)},{quote_plus(name.sandbox)}.jsonl"

    def do(self, name: Name, order: dict[str, Any]) -> None:
        with self._path(name).open("a") as file:
            file.write(json.dumps(order) + "\n")
            file.flush()
            os.fsync(file.fileno())

    def undo(self, name: Name) -> None:
        """Takes back a sandbox's last change, which was refused and so must be in no history."""
        path = self._path(name)
        os.truncate(path, sum(map(len, path.read_bytes().splitlines(keepends=True)[:-1])))

    def history(self) -> list[Change]:
        return [parse(json.loads(line)) for path in self._directory.glob("*.jsonl") for line in path.read_bytes().splitlines()]

    def forget_if_ended(self, saved: Change) -> None:
        if saved.step == "end":
            self._path(saved.name).rename(f"{self._path(saved.name)}.done")


def note(running: set[Name], change: Change) -> None:
    if change.takes:
        running.add(change.name)
    elif change.stops:
        running.discard(change.name)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--agent", default="127.0.0.1:7400", help="a socket, its directory or a host:port")
    parser.add_argument("--runtime", default="sandboxes", type=Path, help="the directory that stands in for a runtime")
    parser.add_argument("--lease", default=30, type=float, help="in seconds")
    args = parser.parse_args()
    runtime = Runtime(args.runtime)
    history, running, changing = runtime.history(), set[Name](), threading.Lock()
    for change in history:
        note(running, change)

    def alive(name: Name) -> bool:
        """These sandboxes stop only when told to. One that is being changed is not renewed until that is recorded."""
        with changing:
            return name in running

    tracker = Tracker(Agent(args.agent), history, running=running, lease=timedelta(seconds=args.lease), alive=alive, timeout=None)
    for change in {change.name: change for change in history}.values():  # the last of each
        runtime.forget_if_ended(change)
    print("ready", flush=True)

    def carry_out(order: dict[str, Any]) -> None:
        change = parse(order)
        change.check()
        runtime.do(change.name, order)
        try:
            tracker.record(change)  # anything but a refusal is retried
        except Error as refusal:
            if refusal.code == "fenced":
                sys.exit(f"a newer daemon has taken over: {refusal}")
            runtime.undo(change.name)
            raise
        note(running, change)
        print("saved", flush=True)
        runtime.forget_if_ended(change)

    for line in filter(str.strip, sys.stdin):
        with changing:
            at, uptime = now()
            try:  # The id and the uptime are kept with the change, so a history has the same.
                carry_out({"id": str(uuid.uuid4())} | json.loads(line) | {"at": at.isoformat(), "uptime": uptime._asdict()})
            except (KeyError, ValueError, Error) as mistake:
                print("refused:", mistake, flush=True)
    tracker.close()


if __name__ == "__main__":
    main()
