"""Run by internal/testing/e2e/kittest, with AGENT, CELL and STORE naming a `plimsoll up` whose windows are a second."""

import os
import threading
import time
import unittest
from datetime import UTC, datetime, timedelta
from typing import cast

from plimsoll import Agent, Cell, Change, Error, Name, Size, Tracker
from plimsoll.events import micros
from plimsoll.transport import call

NAME = Name("Zoë", "sb")


class ClientTest(unittest.TestCase):
    def test_a_history_that_is_too_large_for_one_request_is_taken_up(self) -> None:
        agent, at = Agent(os.environ["AGENT"]), datetime.now(UTC)
        names = [Name("large", str(i)) for i in range(200)]
        starts = [Change(name, "start", at, Size(1), labels={"prompt": "я" * 15_000}) for name in names]
        Tracker(agent, starts, running=names).close()
        self.assertEqual({Name(s["tenant"], s["sandbox"]) for s in agent.running()}, set(names))
        Tracker(agent, running=[]).close()

    def test_a_window_is_read_whole_past_a_dead_replica(self) -> None:
        # However slowly this runs, nothing is renewed before the end, and the hold keeps the events from being moved.
        ended = threading.Event()
        tracker = Tracker(Agent(os.environ["AGENT"]), running=[], alive=lambda _: not ended.wait())
        hold, _ = call(os.environ["AGENT"], None, "POST", "/v1/holds", {"ttl": "5m"})
        at = datetime.now(UTC) + timedelta(seconds=2)  # in a later window than the hold
        start = Change(NAME, "start", at, Size(2000), {"egress": 2**60}, dimensions={}, id="first")
        tracker.record(start)
        tracker.record(start)
        with self.assertLogs("plimsoll"), self.assertRaises(Error) as refused:
            tracker.record(Change(NAME, "meter", at, labels={"long": "x" * 70_000}))
        self.assertEqual(refused.exception.code, "too_large")
        tracker.record(Change(NAME, "end", at))
        ended.set()
        call(os.environ["AGENT"], None, "POST", "/v1/events", [{"type": "reap", "tenant": "held", "sandbox": "sb", "hold": hold["hold"]}])
        tracker.close()
        cell = Cell([os.path.join(os.path.dirname(__file__), "no.sock"), os.environ["STORE"]], name=os.environ["CELL"])
        window = cell.window(at)
        self.assertEqual(list(cell.search(at, window.end, tenant="Zoë", sandbox="sb")), window.events)
        self.assertEqual(list(cell.search(tenant="Zoe")), [])
        self.assertEqual([(m["sealed"], m["events"]) for m in cell.windows(at, window.end)], [(True, 2)])
        self.assertEqual(
            [(event["type"], event["values"]) for event in window.events],
            [("claim", {"egress": 2**60, "lease_ms": 30_000, "memory_mib": 0, "vcpu_milli": 2000}), ("reap", {})],
        )

    def test_a_refusal_changes_nothing(self) -> None:
        agent, now = Agent(os.environ["AGENT"]), datetime.now(UTC)
        tracker = Tracker(agent, running=[], lease=timedelta(seconds=0.3))
        self.addCleanup(tracker.close)
        bystander, number = Name("bystander", "sb"), cast(str, 1)
        tracker.record(Change(bystander, "start", now, Size(1)))
        for change in (
            Change(Name("refused", "label"), "start", now, Size(1), labels={"attempt": number}),
            Change(Name("refused", "meter"), "start", now, Size(1), {"egress": 2**63}, dimensions={}, id="a"),
            Change(Name("refused", "no id"), "start", now, Size(1), {"egress": 1}, dimensions={}),
            Change(Name("refused", "no dimensions"), "start", now, Size(1), {"egress": 1}, id="a"),
            Change(Name("refused", "caf\udce9"), "start", now, Size(1)),
            Change(Name(number, "tenant"), "start", now, Size(1)),
            Change(Name("refused", "by the agent"), "start", now - timedelta(days=2), Size(1)),
            Change(bystander, "end", now, labels={"attempt": number}),
        ):
            with self.assertLogs("plimsoll"), self.assertRaises(Error):
                tracker.record(change)
        deadline, renewed = time.monotonic() + 60, datetime.now(UTC) + timedelta(seconds=0.3)
        while max(micros(listed["time"]) for listed in agent.running()) < micros(renewed):
            self.assertLess(time.monotonic(), deadline, "nothing is renewed")
            time.sleep(0.05)
        self.assertEqual([listed["tenant"] for listed in agent.running()], ["bystander"])
        tracker.record(Change(bystander, "end", datetime.now(UTC)))

    def test_mistakes_are_named(self) -> None:
        with self.assertRaisesRegex(ValueError, "time zone"):
            Change(NAME, "end", datetime.now())
        with self.assertRaisesRegex(ValueError, "size"):
            Change(NAME, "wake", datetime.now(UTC))


if __name__ == "__main__":
    unittest.main()
