"""A daemon that records each dated change on its input without waiting. Run by internal/testing/e2e/kittest, with the agent's socket.

The first line of input has the tracker's history and running sandboxes.
"""

import contextlib
import json
import sys
from datetime import datetime, timedelta
from typing import Any

from plimsoll import Agent, Change, Name, Size, Tracker, Uptime


def parse(order: dict[str, Any]) -> Change:
    return Change(
        Name(order["tenant"], order["sandbox"]), order["step"], datetime.fromisoformat(order["at"]),
        Size(order.get("vcpu_milli", 0), order.get("memory_mib", 0)), order.get("meters", {}), sizes=order.get("sizes"),
        dimensions=order.get("dimensions"), uptime=Uptime(**order["uptime"]) if "uptime" in order else None, id=order.get("id", ""),
    )


def main() -> None:
    start = json.loads(sys.stdin.readline())
    history = map(parse, start.pop("history", ()))
    start["running"] = [Name(**name) for name in start["running"]]
    tracker = Tracker(Agent(sys.argv[1]), history, lease=timedelta(seconds=0.6), timeout=None, **start)
    print("ready", flush=True)
    for order in map(json.loads, sys.stdin):
        with contextlib.suppress(TimeoutError):  # it stays queued
            tracker.record(parse(order), timeout=0)
    tracker.close(timeout=None)
    print("saved")


if __name__ == "__main__":
    main()
