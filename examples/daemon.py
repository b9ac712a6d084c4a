#!/usr/bin/env python3
"""A sandbox daemon whose bills survive its crashes and its agent's. It takes orders as lines of JSON,
and answers each once it is saved. Kill it at any moment, and start it again.

    plimsoll up &
    PYTHONPATH=clients/python python3 examples/daemon.py --runtime /tmp/sandboxes
    {"tenant": "acme", "sandbox": "sb-1", "step": "start", "vcpu_milli": 2000}
    {"tenant": "acme", "sandbox": "sb-1", "step": "resize", "vcpu_milli": 2000, "sizes": {"gpu": 1}, "dimensions": {"gpu_type": "h100"}}
    {"tenant": "acme", "sandbox": "sb-1", "step": "end", "meters": {"egress": 512}}
"""

import argparse
import json
import os
import sys
import threading
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import Any
from urllib.parse import quote_plus

from plimsoll import Agent, Change, Error, Name, Size, Tracker


def parse(order: dict[str, Any]) -> Change:
    name = Name(order["tenant"], order["sandbox"])
    size = Size(order.get("vcpu_milli", 0), order.get("memory_mib", 0))
    return Change(
        name, order["step"], datetime.fromisoformat(order["at"]), size, order.get("meters") or {}, order.get("labels") or {},
        sizes=order.get("sizes"), dimensions=order.get("dimensions"),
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

    def history(self) -> list[Change]:
        return [parse(json.loads(line)) for path in self._directory.glob("*.jsonl") for line in path.read_bytes().splitlines()]

    def has(self, name: Name) -> bool:
        return self._path(name).exists()

    def forget_if_ended(self, saved: Change) -> None:
        if saved.step == "end":
            self._path(saved.name).rename(f"{self._path(saved.name)}.done")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--agent", default="127.0.0.1:7400", help="a socket, its directory or a host:port")
    parser.add_argument("--runtime", default="sandboxes", type=Path, help="the directory that stands in for a runtime")
    parser.add_argument("--lease", default=30, type=float, help="in seconds")
    args = parser.parse_args()
    runtime = Runtime(args.runtime)
    changing = threading.Lock()

    def alive(name: Name) -> bool:
        """These sandboxes stop only when told to. One that is being changed is not renewed until that is recorded."""
        with changing:
            return runtime.has(name)

    history = runtime.history()
    tracker = Tracker(Agent(args.agent), history, lease=timedelta(seconds=args.lease), alive=alive, timeout=None)
    for change in {change.name: change for change in history}.values():  # the last of each
        runtime.forget_if_ended(change)
    print("ready", flush=True)

    for line in filter(str.strip, sys.stdin):
        with changing:
            try:
                order = json.loads(line) | {"at": datetime.now(UTC).isoformat()}
                change = parse(order)
                change.check()
                runtime.do(change.name, order)
                tracker.record(change)  # anything but a refusal is retried
            except (KeyError, ValueError, Error) as mistake:
                if isinstance(mistake, Error) and mistake.code == "fenced":
                    sys.exit(f"a newer daemon has taken over: {mistake}")
                print("refused:", mistake, flush=True)
                continue
            print("saved", flush=True)
            runtime.forget_if_ended(change)
    tracker.close()


if __name__ == "__main__":
    main()
