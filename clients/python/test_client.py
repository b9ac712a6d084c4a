"""Run by internal/testing/e2e/kittest, with AGENT and STORE naming a `plimsoll up` whose windows are a second."""

import os
import time
import unittest
from collections.abc import Sequence
from datetime import UTC, datetime, timedelta
from typing import cast

from plimsoll import Agent, Cell, Change, Error, Event, Name, Sandbox, Size, Tracker
from plimsoll.events import Listing, Saved, from_micros, micros
from plimsoll.lifecycle import Lifecycles, answer
from plimsoll.timeline import Reading, Timeline

NAME = Name("Zoë", "sb")
SECOND = 1_000_000


class CutOffAgent(Agent):
    """Has no sandboxes and no grants."""

    asked: tuple[bool, ...] = ()

    def listing(self) -> Listing:
        return {"sandboxes": []}

    def append(self, events: Sequence[Event], *, ungranted: bool = False) -> list[Saved]:
        self.asked += (ungranted,)
        if not ungranted:
            raise Error("no_grant", "this host has no grant")
        return [Saved() for _ in events]


def first_events(listed: list[Sandbox], history: list[Change], now: int) -> list[Event]:
    """What a tracker saves as it starts, in a journal that has the history up to the listed time."""
    cycles = Lifecycles(30 * SECOND, Timeline(Reading(now, now)), history)
    cycles.reconcile({"sandboxes": listed}, now, None)
    events = []
    while steps := cycles.plan(1):
        known = bool(listed) and steps[0].task is not None and steps[0].task.at <= micros(listed[0]["time"])
        events += [] if known else [steps[0].event]
        answer(steps, [Saved(duplicate=known)])
    return events


class ClientTest(unittest.TestCase):
    def test_a_history_that_is_too_large_for_one_lookup_is_taken_up(self) -> None:
        agent, at = Agent(os.environ["AGENT"]), datetime.now(UTC)
        names = [Name("large", str(i)) for i in range(200)]
        starts = [Change(name, "start", at, Size(1), labels={"prompt": "я" * 15_000}) for name in names]
        Tracker(agent, starts).close()
        self.assertEqual({Name(s["tenant"], s["sandbox"]) for s in agent.running()}, set(names))
        Tracker(agent).close()

    def test_a_retry_of_a_change_may_give_another_time(self) -> None:
        at = datetime.now(UTC)
        end = Change(Name("redated", "sb"), "end", at)
        tracker = Tracker(agent := Agent(os.environ["AGENT"]))
        tracker.record(end)
        tracker.close()
        retry = first_events([], [end], micros(at.isoformat()))[0]
        retry["time"] = (at - timedelta(seconds=1)).isoformat()
        self.assertTrue(agent.append([retry])[0].duplicate)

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

    def test_a_refusal_changes_nothing(self) -> None:
        agent, now = Agent(os.environ["AGENT"]), datetime.now(UTC)
        tracker = Tracker(agent, lease=timedelta(seconds=0.3))
        self.addCleanup(tracker.close)
        bystander, number = Name("bystander", "sb"), cast(str, 1)
        tracker.record(Change(bystander, "start", now, Size(1)))
        for change in (
            Change(Name("refused", "label"), "start", now, Size(1), labels={"attempt": number}),
            Change(Name("refused", "meter"), "start", now, Size(1), {"egress": 2**63}),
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

    def test_a_missing_grant_holds_up_nothing(self) -> None:
        agent = CutOffAgent("nowhere")
        tracker = Tracker(agent)
        tracker.record(Change(NAME, "start", datetime.now(UTC), Size(1)), timeout=60)
        tracker.close()
        self.assertEqual(agent.asked, (False, True))

    def test_mistakes_are_named(self) -> None:
        with self.assertRaisesRegex(ValueError, "time zone"):
            Change(NAME, "end", datetime.now())
        with self.assertRaisesRegex(ValueError, "size"):
            Change(NAME, "wake", datetime.now(UTC))

    def test_ids_are_those_of_the_go_tracker(self) -> None:
        events = first_events([], [Change(NAME, "end", from_micros(SECOND))], SECOND)
        self.assertEqual(events[0]["id"], "b5f6f3bf-9ad1-e7a8-7e1f-f1c82971a11c")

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
            events = first_events([sandbox], history, 100 * SECOND)
            self.assertEqual([(e["type"], micros(e["time"]) // SECOND if "time" in e else None) for e in events], want)


if __name__ == "__main__":
    unittest.main()
