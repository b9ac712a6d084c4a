"""Run by internal/testing/e2e/kittest, with AGENT and STORE naming a `plimsoll up` whose windows are a second."""

import os
import unittest
from datetime import UTC, datetime, timedelta

from plimsoll import Agent, Cell, Change, Error, Name, Sandbox, Size, Tracker
from plimsoll.events import from_micros, micros
from plimsoll.lifecycle import Lifecycles

NAME = Name("Zoë", "sb")
SECOND = 1_000_000


class ClientTest(unittest.TestCase):
    def test_a_window_is_read_whole_past_a_dead_replica(self) -> None:
        tracker = Tracker(Agent(os.environ["AGENT"]))
        at = datetime.now(UTC) + timedelta(seconds=3)  # so that it is not moved
        start = Change(NAME, "start", at, Size(2000), {"egress": 2**60})
        tracker.record(start)
        tracker.record(start)
        with self.assertLogs("plimsoll"), self.assertRaises(Error) as refused:
            tracker.record(Change(NAME, "meter", at, labels={"long": "x" * 70_000}))
        self.assertEqual(refused.exception.code, "too_large")
        tracker.record(Change(NAME, "end", at))
        tracker.close()
        cell = Cell([os.path.join(os.path.dirname(__file__), "no.sock"), os.environ["STORE"]])
        window = cell.window(at)
        self.assertEqual(list(cell.search(at, window.end, tenant="Zoë", sandbox="sb")), window.events)
        self.assertEqual(list(cell.search(tenant="Zoe")), [])
        self.assertEqual([(m["sealed"], m["events"]) for m in cell.windows(at, window.end)], [(True, 2)])
        self.assertEqual(
            [(event["type"], event["values"]) for event in window.events],
            [("claim", {"egress": 2**60, "lease_ms": 30_000, "memory_mib": 0, "vcpu_milli": 2000}), ("reap", {})],
        )

    def test_mistakes_are_named(self) -> None:
        with self.assertRaisesRegex(ValueError, "time zone"):
            Change(NAME, "end", datetime.now())
        with self.assertRaisesRegex(ValueError, "size"):
            Change(NAME, "wake", datetime.now(UTC))

    def test_ids_are_those_of_the_go_tracker(self) -> None:
        cycles = Lifecycles(30 * SECOND)
        cycles.apply(Change(NAME, "end", from_micros(SECOND)), SECOND)
        self.assertEqual(cycles.events[0]["id"], "b5f6f3bf-9ad1-e7a8-7e1f-f1c82971a11c")

    def test_a_run_with_no_known_end_is_charged_to_its_last_evidence(self) -> None:
        listed: Sandbox = {"tenant": "Zoë", "sandbox": "sb", "last_event": "renew", "time": "1970-01-01T00:00:20Z", "vcpu_milli": 1}
        rebooted = listed.copy()
        rebooted["ended"] = "1970-01-01T00:00:25Z"
        start = Change(NAME, "start", from_micros(0), Size(1))
        cases: list[tuple[Sandbox, list[Change], list[tuple[str, int | None]]]] = [
            (listed, [], [("reap", 20)]),
            (rebooted, [], [("reap", None)]),
            (rebooted, [start], [("reap", None), ("wake", 100)]),
            (rebooted, [start, Change(NAME, "end", from_micros(35 * SECOND))], [("renew", 30), ("reap", 35)]),
        ]
        for sandbox, history, want in cases:
            cycles = Lifecycles(30 * SECOND)
            cycles.reconcile([sandbox], history, 100 * SECOND)
            self.assertEqual([(e["type"], micros(e["time"]) // SECOND if "time" in e else None) for e in cycles.events], want)


if __name__ == "__main__":
    unittest.main()
