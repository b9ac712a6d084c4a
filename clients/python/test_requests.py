"""The requests that the client makes, with a stand-in for the servers. Run by internal/testing/e2e/kittest."""

import asyncio
import contextlib
import itertools
import os
import threading
import time
import unittest
from collections.abc import Callable, Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from typing import Any, cast
from unittest import mock

from plimsoll import Agent, Biller, Cell, Change, Error, Name, Size, Stopped, Tracker, now
from plimsoll.transport import Line

NAME = Name("t", "0")


class FakeAgent(Agent):
    """Accepts every request."""

    max_late_ms = 0

    def __init__(self, boot_id: str = now()[1].boot_id) -> None:
        self.boot_id = boot_id
        self.bodies: list[dict[str, Any]] = []
        self.unnamed: list[dict[str, Any]] = []
        self.heard_no = threading.Event()

    def tracker_call(self, method: str, path: str, body: dict[str, Any], line: Line | None = None, unnamed: Sequence[int] = ()) -> dict[str, Any]:
        self.bodies.append(body)
        self.unnamed += [(body.get("history") or body["changes"])[number - 1] for number in unnamed]
        if body.get("missing"):
            self.heard_no.set()
        return {"stopped": [], "boot_id": self.boot_id, "max_late_ms": self.max_late_ms}

    def sent(self, *lists: str) -> list[dict[str, Any]]:
        return [item for body in self.bodies for key in lists for item in body.get(key, [])]


def start_of(name: Name) -> Change:
    at, uptime = now()
    return Change(name, "start", at, Size(1), uptime=uptime)


class RequestsTest(unittest.TestCase):
    def track(
        self, agent: Agent, history: Iterable[Change] = (), alive: Callable[[Name], bool] | None = None, running: Iterable[Name] = (),
    ) -> Tracker:
        tracker = Tracker(agent, history, running=running, lease=timedelta(seconds=0.3), alive=alive)
        self.addCleanup(tracker.close, None)
        return tracker

    def test_bug_5321_a_request_marks_the_stops_that_only_clear_up(self) -> None:
        agent = FakeAgent()
        names = NAME, Name("t", "dead")
        tracker = self.track(agent, [start_of(name) for name in names], running=[NAME])
        for name in names:
            tracker.record(Change(name, "end", now()[0]))
        self.assertEqual([change["sandbox"] for change in agent.unnamed], ["dead"])

    def test_bug_1215_a_no_is_dated_after_the_asking(self) -> None:
        agent = FakeAgent()
        asked: list[datetime] = []

        def alive(name: Name) -> bool:
            asked.append(datetime.now(UTC))
            return False

        self.track(agent, [start_of(NAME)], alive, [NAME])
        self.assertTrue(agent.heard_no.wait(60))
        self.assertGreaterEqual(next(datetime.fromisoformat(body["time"]) for body in agent.bodies if body.get("missing")), asked[0])

    def test_bug_3401_each_answer_has_an_uptime_if_the_agent_has_this_kernel(self) -> None:
        for agent, want in (FakeAgent(), True), (FakeAgent(boot_id="another"), False):
            self.track(agent, [start_of(NAME)], lambda name: False, [NAME])
            self.assertTrue(agent.heard_no.wait(60))
            self.assertEqual(["uptime" in body for body in agent.bodies if "time" in body], [want, want])

    def test_bug_2016_an_uptime_of_another_kernel_is_not_sent(self) -> None:
        for agent, want in (FakeAgent(), [True, True]), (FakeAgent(boot_id="another"), [False, False]):
            self.track(agent, [start_of(NAME)]).record(start_of(Name("t", "1")))
            self.assertEqual(["uptime" in change for change in agent.sent("history", "changes")], want)

    def test_bugs_2018_and_2501_the_start_renews_what_runs_although_alive_never_answers(self) -> None:
        names, released = [Name("t", str(i)) for i in range(2500)], threading.Event()
        self.addCleanup(released.set)
        self.track(agent := FakeAgent(), [start_of(NAME)], lambda name: released.wait(), names)
        for key in "running", "alive":
            self.assertEqual([Name(**name) for name in agent.sent(key)], names)

    def test_the_first_renew_is_dated_when_the_list_was_given(self) -> None:
        tries: list[datetime] = []

        class Late(FakeAgent):
            def tracker_call(self, method: str, path: str, body: dict[str, Any], line: Line | None = None, unnamed: Sequence[int] = ()) -> dict[str, Any]:
                tries.append(datetime.now(UTC))
                if len(tries) < 4:
                    raise Error("unavailable", "away")
                return super().tracker_call(method, path, body)

        with self.assertLogs("plimsoll"):
            self.track(agent := Late(), alive=lambda name: False, running=[NAME])
        self.assertLessEqual(next(datetime.fromisoformat(body["time"]) for body in agent.bodies if body.get("alive")), tries[0])

    def test_bugs_2201_and_2239_only_the_list_says_what_runs_at_the_start(self) -> None:
        raised = threading.Event()

        def raises(name: Name) -> bool:
            raised.set()
            raise KeyError(name)

        with self.assertLogs("plimsoll", "ERROR") as logs:
            tracker = self.track(agent := FakeAgent(), [start_of(NAME)], raises)
            while not logs.output:
                self.assertTrue(raised.wait(60))
            tracker.close(None)
        self.track(agent, alive=lambda name: True).close(None)
        self.assertEqual(agent.sent("running", "alive", "missing"), [])

    def test_with_no_alive_only_a_listed_sandbox_is_renewed(self) -> None:
        self.track(agent := FakeAgent(), [start_of(Name("t", "dead")), start_of(NAME)], running=[NAME])
        deadline = time.monotonic() + 60
        while len(agent.sent("alive")) < 3:
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.01)
        self.assertEqual({Name(**name) for name in agent.sent("alive")}, {NAME})

    def test_an_invalid_change_in_the_history_fails_the_start(self) -> None:
        with self.assertRaisesRegex(Error, "history's start of .*sandbox='0'.*mend it.*must be text"):
            self.track(FakeAgent(), [replace(start_of(NAME), labels={"attempt": cast(str, 1)})])

    def test_meters_need_an_id_and_dimensions_except_in_a_history(self) -> None:
        unnamed = Change(NAME, "meter", datetime.now(UTC), meters={"calls": 1})
        tracker = self.track(agent := FakeAgent(), [unnamed])
        for change in unnamed, replace(unnamed, id="a"), replace(unnamed, dimensions={}), replace(unnamed, step="end"):
            with self.assertLogs("plimsoll"), self.assertRaisesRegex(Error, "needs an id .* and dimensions"):
                tracker.record(change)
        tracker.record(replace(unnamed, id="a", dimensions={}))
        self.assertEqual([(change.get("id"), change.get("dimensions")) for change in agent.sent("history", "changes")], [(None, None), ("a", {})])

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

    def test_bug_2205_a_change_says_that_it_has_waited_long(self) -> None:
        with mock.patch("plimsoll.tracker._LONG_WAIT", 0):
            self.track(agent := FakeAgent()).record(start_of(NAME))
        self.assertEqual(["waited_ms" in change for change in agent.sent("history", "changes")], [True, True])

    def test_bug_2223_a_problem_is_logged_before_it_fails_the_start(self) -> None:
        agent, failed = FakeAgent(), threading.Event()
        was_late: list[bool] = []
        slow_log = mock.patch("plimsoll.tracker._log.warning", lambda *_: was_late.append(failed.wait(0.2)))
        with slow_log, mock.patch.object(agent, "tracker_call", side_effect=Error("not_found", "no such path")), self.assertRaises(Error):
            self.track(agent)
        failed.set()
        self.assertEqual(was_late, [False])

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

    def test_bug_2222_only_a_change_that_may_be_too_old_for_its_agent_says_so(self) -> None:
        with mock.patch("plimsoll.tracker._LONG_WAIT", 0), mock.patch.object(FakeAgent, "max_late_ms", 3_600_000):
            self.track(agent := FakeAgent()).record(start_of(NAME))
        self.assertNotIn("waited_ms", str(agent.bodies))

    def test_bug_5035_an_uptime_leaves_out_the_offset_of_its_time_namespace(self) -> None:
        plain = now()[1]
        files = {"timens_offsets": "monotonic 5 0\nboottime    -3601 500000000\n", "boot_id": plain.boot_id}
        with mock.patch("plimsoll.kernel._boot", None), mock.patch("pathlib.Path.read_text", lambda path: files[path.name]):
            before, uptime, after = time.clock_gettime_ns(time.CLOCK_BOOTTIME), now()[1], time.clock_gettime_ns(time.CLOCK_BOOTTIME)
        self.assertTrue(before <= uptime.elapsed_ns - 3_600_500_000_000 <= after)

    def test_bug_5420_renews_outlast_a_want_of_descriptors_and_a_cancelled_answer(self) -> None:
        agent, calls = FakeAgent(), itertools.count()

        def alive(_: Name) -> bool:
            if next(calls) == 0:
                raise asyncio.CancelledError
            return False

        start = start_of(NAME)
        with self.assertLogs("plimsoll"), mock.patch("pathlib.Path.read_text", side_effect=OSError("too many open files")):
            self.track(agent, [start], alive, [NAME])
            self.assertTrue(agent.heard_no.wait(60))

    def test_bug_5420_a_failure_of_a_thread_fails_every_call(self) -> None:
        tracker = Tracker(agent := FakeAgent(), running=[])
        with self.assertLogs("plimsoll"), mock.patch.object(agent, "tracker_call", side_effect=KeyError), self.assertRaisesRegex(Stopped, "KeyError"):
            tracker.record(start_of(NAME), 60)

    def test_bug_5424_many_refusals_do_not_each_cost_a_whole_request(self) -> None:
        queued = threading.Event()

        class Refusing(FakeAgent):
            def tracker_call(self, method: str, path: str, body: dict[str, Any], line: Line | None = None, unnamed: Sequence[int] = ()) -> dict[str, Any]:
                changes = body.get("changes", [])
                if changes:
                    queued.wait(60)
                reply = super().tracker_call(method, path, body)
                if refused := [number for number, change in enumerate(changes, 1) if change["tenant"] == "bad"]:
                    raise Error("invalid", f"reason {changes[refused[0] - 1]['sandbox']}", refused)
                return reply

        tracker = self.track(agent := Refusing())
        with self.assertLogs("plimsoll") as logs:
            for number in range(200):
                with contextlib.suppress(TimeoutError):
                    tracker.record(start_of(Name("bad" if number % 2 else "t", str(number))), 0)
            queued.set()
            tracker.close(None)
        self.assertEqual([line.split()[-1] for line in logs.output], [str(number) for number in range(1, 200, 2)])
        self.assertLessEqual(len(agent.sent("changes")), 2 * 200)

    def test_bug_5422_a_change_that_waits_at_the_close_is_not_refused(self) -> None:
        tracker, tried = Tracker(agent := FakeAgent(), running=[]), threading.Event()

        def away(*args: object) -> None:
            tried.set()
            raise Error("unavailable", "away")

        with mock.patch("plimsoll.tracker._log"), mock.patch.object(agent, "tracker_call", away), ThreadPoolExecutor(1) as pool:
            waiting = pool.submit(tracker.record, start_of(NAME))
            self.assertTrue(tried.wait(60))
            self.assertRaises(TimeoutError, tracker.close, 0)
            for failure in waiting.exception(), pool.submit(tracker.record, start_of(NAME)).exception():
                self.assertNotIsInstance(failure, Error)
                self.assertIsInstance(failure, Stopped)


if __name__ == "__main__":
    unittest.main()
