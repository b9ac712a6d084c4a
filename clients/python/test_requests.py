"""The requests that the client makes, with a stand-in for the servers. Run by internal/testing/e2e/kittest."""

import os
import threading
import time
import unittest
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from datetime import UTC, datetime, timedelta
from typing import Any, cast
from unittest import mock

from plimsoll import Agent, Biller, Cell, Change, Error, Name, Size, Tracker, now
from plimsoll.events import Listing

NAME = Name("t", "0")


class FakeAgent(Agent):
    """Lists so many sandboxes, and accepts every request."""

    limits = {"max_late_ms": 0}

    def __init__(self, listed: int = 0, boot_id: str = now()[1].boot_id) -> None:
        self.sandboxes = [{"tenant": "t", "sandbox": str(i), "tracked": True} for i in range(listed)]
        self.boot_id = boot_id
        self.bodies: list[dict[str, Any]] = []
        self.heard_no = threading.Event()

    def listing(self) -> Listing:
        return cast(Listing, {"sandboxes": self.sandboxes})

    def tracker_call(self, method: str, path: str, body: dict[str, Any]) -> dict[str, Any]:
        self.bodies.append(body)
        if body.get("missing"):
            self.heard_no.set()
        return {"stopped": [], "boot_id": self.boot_id, **self.limits}


def start_of(name: Name) -> Change:
    at, uptime = now()
    return Change(name, "start", at, Size(1), uptime=uptime)


class RequestsTest(unittest.TestCase):
    def track(self, agent: Agent, history: Iterable[Change] = (), alive: Callable[[Name], bool] | None = None) -> Tracker:
        tracker = Tracker(agent, history, lease=timedelta(seconds=0.3), alive=alive)
        self.addCleanup(tracker.close, None)
        return tracker

    def test_bug_1215_a_no_is_dated_after_the_asking(self) -> None:
        agent = FakeAgent()
        asked: list[datetime] = []

        def alive(name: Name) -> bool:
            asked.append(datetime.now(UTC))
            return False

        self.track(agent, [start_of(NAME)], alive)
        self.assertTrue(agent.heard_no.wait(60))
        self.assertGreaterEqual(next(datetime.fromisoformat(body["time"]) for body in agent.bodies if body.get("missing")), asked[0])

    def test_bug_2001_each_thread_has_uptimes_of_its_own(self) -> None:
        together = threading.Barrier(4)

        def residues(_: int) -> set[int]:
            together.wait()
            return {now()[1].elapsed_ns % 31741 for _ in range(100)}

        with ThreadPoolExecutor(4) as pool:
            self.assertEqual(len(set[int]().union(*pool.map(residues, range(4)))), 4)

    def test_bug_2016_an_uptime_of_another_kernel_names_no_boot(self) -> None:
        for agent, want in (FakeAgent(), [True, True]), (FakeAgent(boot_id="another"), [False, False]):
            self.track(agent, [start_of(NAME)]).record(start_of(Name("t", "1")))
            sent = [change for body in agent.bodies for change in body.get("history", []) + body.get("changes", [])]
            self.assertEqual(["boot_id" in change["uptime"] for change in sent], want)

    def test_bug_2018_a_tracker_starts_although_one_pass_of_alive_outlasts_the_period(self) -> None:
        def alive(name: Name) -> bool:
            time.sleep(0.0002)
            return name.sandbox.isdigit() and len(name.sandbox) < 5

        self.track(agent := FakeAgent(listed=1000), alive=alive)
        self.assertEqual(sum(len(body["alive"]) for body in agent.bodies if "part" in body), 1000)

    def test_bug_2019_a_forked_child_is_refused_at_once(self) -> None:
        tracker = self.track(FakeAgent())
        if not (child := os.fork()):
            try:
                tracker.record(start_of(NAME), timeout=0)
            except Error as refusal:
                os._exit(refusal.code != "forked")
            finally:
                os._exit(1)
        self.assertEqual(os.waitpid(child, 0)[1], 0)

    def test_bug_2021_threads_that_share_a_reader_leave_a_failed_address_together(self) -> None:
        together = threading.Barrier(2)

        def call(address: str, *args: object, **more: object) -> None:
            if address == "serving:1":
                raise Error("served", "")
            together.wait(60)
            raise Error("unavailable", "frozen")

        addresses = ["frozen:1", "serving:1"]
        cell, biller = Cell(addresses), Biller(addresses)
        reads: dict[str, Callable[[], object]] = {"cell": lambda: next(cell.pages()), "biller": biller.bills_page}
        for module, read in reads.items():
            with mock.patch(f"plimsoll.{module}.call", call), ThreadPoolExecutor(2) as pool:
                self.assertEqual([cast(Error, done.exception()).code for done in [pool.submit(read), pool.submit(read)]], ["served"] * 2)

    def test_bug_2201_an_alive_that_says_yes_to_any_name_revives_nothing_that_the_history_left_out(self) -> None:
        for kept in range(2):
            with self.assertRaisesRegex(Error, "made-up name"):
                self.track(FakeAgent(listed=2), [start_of(NAME)][:kept], lambda name: True)

    def test_bug_2205_a_change_says_that_it_has_waited_long(self) -> None:
        with mock.patch("plimsoll.tracker._LONG_WAIT", 0):
            self.track(agent := FakeAgent()).record(start_of(NAME))
        sent = [change for body in agent.bodies for change in body.get("history", []) + body.get("changes", [])]
        self.assertEqual(["waited_ms" in change for change in sent], [True, True])

    def test_bug_2220_no_uptime_looks_rounded(self) -> None:
        self.assertNotIn(0, {now()[1].elapsed_ns % 10 for _ in range(1000)})

    def test_bug_2223_a_problem_is_logged_before_it_fails_the_start(self) -> None:
        agent, failed = FakeAgent(), threading.Event()
        was_late: list[bool] = []
        slow_log = mock.patch("plimsoll.tracker._log.warning", lambda *_: was_late.append(failed.wait(0.2)))
        with slow_log, mock.patch.object(agent, "tracker_call", side_effect=Error("not_found", "no such path")), self.assertRaises(Error):
            self.track(agent)
        failed.set()
        self.assertEqual(was_late, [False])

    def test_bug_2237_an_uptime_that_the_agent_cannot_tell_apart_hides_no_coarse_meter(self) -> None:
        tracker, (at, uptime) = self.track(FakeAgent()), now()

        def meter(millisecond: int, elapsed: int) -> Change:
            return Change(NAME, "meter", at.replace(microsecond=millisecond * 1000), meters={"calls": 1}, uptime=uptime._replace(elapsed_ns=elapsed))

        for change in (first := meter(0, 1)), first, meter(0, 7), meter(1, 10):
            tracker.record(change)
        for twin in meter(0, 1), meter(0, 31742), meter(0, 10), meter(1, 11):
            with self.assertRaisesRegex(Error, "too coarse"):
                tracker.record(twin)

    def test_bug_2237_now_gives_no_time_that_looks_coarse(self) -> None:
        self.assertTrue(all(now()[0].microsecond % 1000 for _ in range(10_000)))

    def test_bug_2243_a_search_with_only_an_end_fails_after_retention(self) -> None:
        def get(path: str, query: dict[str, str] | None = None) -> dict[str, str]:
            if query and "1971" <= query.get("from", "") < "2000":
                raise Error("cursor_expired", "deleted")
            return {"cursor": "c"}

        cell = Cell(["127.0.0.1:1"])
        with mock.patch.object(cell, "_get", get), mock.patch.object(cell, "_pages", return_value=[]):
            self.assertEqual(list(cell.search()), [])
            with self.assertRaisesRegex(Error, "deleted"):
                list(cell.search(None, datetime.now(UTC)))

    def test_bug_2238_an_uptime_may_be_a_float(self) -> None:
        at, uptime = now()
        change = Change(NAME, "end", at, uptime=uptime._replace(elapsed_ns=cast(int, 6.97)))
        self.assertEqual(change.as_json()["uptime"]["elapsed_ns"], 7)

    def test_bug_2226_an_equal_coarse_meter_is_refused_after_a_fine_one(self) -> None:
        tracker, at = self.track(FakeAgent()), datetime.now(UTC)
        fine, first, second = (Change(NAME, "meter", at.replace(microsecond=n), meters={"calls": 1}) for n in (1, 1000, 1000))
        tracker.record(fine)
        tracker.record(first)
        with self.assertRaisesRegex(Error, "too coarse"):
            tracker.record(second)

    def test_bug_2222_only_a_change_that_may_be_too_old_for_its_agent_says_so(self) -> None:
        for named in ({}, {"max_late_ms": 3_600_000}):
            with mock.patch("plimsoll.tracker._LONG_WAIT", 0), mock.patch.object(FakeAgent, "limits", named):
                self.track(agent := FakeAgent()).record(start_of(NAME))
            self.assertNotIn("waited_ms", str(agent.bodies))


if __name__ == "__main__":
    unittest.main()
