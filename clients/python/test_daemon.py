"""A daemon that records each dated change on its input without waiting. Run by internal/testing/e2e/kittest, with the agent's socket."""

import contextlib
import json
import sys
from datetime import datetime, timedelta

from plimsoll import Agent, Change, Name, Size, Tracker
from plimsoll.change import Uptime


def main() -> None:
    tracker = Tracker(Agent(sys.argv[1]), running=[], lease=timedelta(seconds=0.6), timeout=None)
    print("ready", flush=True)
    for order in map(json.loads, sys.stdin):
        change = Change(
            Name(order["tenant"], order["sandbox"]), order["step"], datetime.fromisoformat(order["at"]), Size(order.get("vcpu_milli", 0)),
            order.get("meters", {}), sizes=order.get("sizes"), dimensions=order.get("dimensions"), uptime=Uptime(**order["uptime"]),
            id=order.get("id", ""),
        )
        with contextlib.suppress(TimeoutError):  # it stays queued
            tracker.record(change, timeout=0)
    tracker.close(timeout=None)
    print("saved")


if __name__ == "__main__":
    main()
