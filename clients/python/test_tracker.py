"""The Tracker against real agents, which it kills. Run by internal/testing/e2e/kittest, with PLIMSOLL naming the
program, and CELL, STORE and DB a `plimsoll up` whose windows are a second."""

import contextlib
import json
import os
import subprocess
import tempfile
import threading
import time
import unittest
from collections.abc import Callable, Iterable, Sequence
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from typing import Any
from unittest import mock

from plimsoll import Agent, Cell, Change, Error, Name, Size, Step, Tracker
from plimsoll.transport import Line
from plimsoll.events import micros
from plimsoll.transport import call

LEASE = timedelta(seconds=0.6)
PATIENCE = 60


def eventually(holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE
    while not holds():
        assert time.monotonic() < deadline, "gave up waiting"
        time.sleep(0.05)


class RefusingAgent(Agent):
    """Answers the requests of a tracker with an error for as long as it has one."""

    refusal: Error | None = None

    def tracker_call(self, method: str, path: str, body: dict[str, Any], line: Line | None = None, unnamed: Sequence[int] = ()) -> dict[str, Any]:
        if self.refusal:
            raise self.refusal
        return super().tracker_call(method, path, body, line, unnamed)


class TrackerTest(unittest.TestCase):
    def setUp(self) -> None:
        self.dir = self.enterContext(tempfile.TemporaryDirectory())
        self.tenant = self.id().rsplit(".", 1)[1][5:45].replace("_", "-").strip("-")
        self.name, self.agent = Name(self.tenant, "sb"), Agent(self.dir)
        self.start_agent()
        self.addCleanup(self.retire)

    def start_agent(self) -> None:
        flags = ["--host", self.tenant, "--dir", self.dir, "--store", "{CELL}={STORE}".format_map(os.environ), "--retire-on-exit", "--log-level", "error"]
        self.process = subprocess.Popen([os.environ["PLIMSOLL"], "agent", *flags])
        eventually(self.is_ready)

    def is_ready(self) -> bool:
        try:
            return bool(call(self.dir, None, "GET", "/readyz"))
        except Error:
            return False

    def kill_agent(self) -> None:
        self.process.kill()
        self.process.wait()

    def retire(self) -> None:
        """Lets the cell go on closing windows for the next test."""
        if self.process.poll() is not None:  # a test has failed while its agent was killed
            self.start_agent()
        self.process.terminate()
        self.assertEqual(self.process.wait(PATIENCE), 0)

    def track(
        self, history: Iterable[Change] = (), alive: Callable[[Name], bool] | None = None, running: Iterable[Name] = (), name: str = "",
    ) -> Tracker:
        tracker = Tracker(self.agent, history, running=running, name=name, lease=LEASE, alive=alive)
        self.addCleanup(tracker.close)
        return tracker

    def change(self, step: Step, **more: Any) -> Change:
        return Change(self.name, step, datetime.now(UTC), Size(1000), **more)

    def meter(self, **meters: int) -> Change:
        return self.change("meter", meters=meters, dimensions={"region": "eu"}, id=os.urandom(8).hex())

    def await_renew(self) -> None:
        after = micros(datetime.now(UTC))
        eventually(lambda: any(micros(listed["time"]) > after for listed in self.agent.running()))

    def bills(self) -> list[dict[str, Any]]:
        end = (datetime.now(UTC) + 2 * LEASE + timedelta(seconds=1)).replace(microsecond=0).isoformat()
        command = [os.environ["PLIMSOLL"], "bills", "--db", os.environ["DB"], "--format", "jsonl", "--to", end]
        eventually(lambda: subprocess.run(command, capture_output=True, check=False).returncode == 0)
        rows = map(json.loads, subprocess.run(command, capture_output=True, check=True).stdout.splitlines())
        return [row for row in rows if row["tenant"] == self.tenant]

    def assert_billed(self, start: Change, end: Change) -> None:
        self.assertEqual(sum(int(row["running_us"]) for row in self.bills()), micros(end.at) - micros(start.at))

    def test_bug_500_a_sandbox_with_no_history_runs_on_if_it_is_named(self) -> None:
        first = self.track()
        first.record(start := self.change("start"))
        first.close()
        second = self.track(running=[start.name])
        self.await_renew()
        self.kill_agent()  # only the list can keep it running now
        time.sleep(2 * LEASE.total_seconds())
        self.start_agent()
        self.await_renew()
        second.record(end := self.change("end"))
        self.assert_billed(start, end)

    def test_bug_5321_an_end_as_of_now_charges_no_absence_though_the_agent_is_down(self) -> None:
        first = self.track(alive=lambda _: False)
        first.record(start := self.change("start"))
        first.close()
        eventually(lambda: datetime.now(UTC) - start.at > 2 * LEASE)
        second = self.track([start])
        self.kill_agent()
        with mock.patch("plimsoll.tracker._log"):
            with self.assertRaises(TimeoutError):
                second.record(self.change("end"), 0)
            self.start_agent()
            second.close(PATIENCE)
        self.assert_billed(start, start)

    def test_bugs_1085_and_2001_equal_meters_count_once_for_each_id(self) -> None:
        first = replace(self.meter(calls=1), at=datetime.now(UTC).replace(microsecond=0))
        tracker = self.track()
        tracker.record(first)
        self.kill_agent()
        self.start_agent()
        for given in first.id, "a", "b", "a":
            tracker.record(replace(first, id=given))
        with self.assertLogs("plimsoll"), self.assertRaises(Error) as refusal:
            tracker.record(replace(first, meters={"calls": 2}))
        self.assertEqual(refusal.exception.code, "id_conflict")
        self.assertEqual(sum(int(row["values"].get("calls", 0)) for row in self.bills()), 3)

    def test_bug_3000_a_restart_within_one_second_needs_ids(self) -> None:
        tracker, start = self.track(), replace(self.change("start"), at=datetime.now(UTC).replace(microsecond=0))
        unnamed = replace(start, name=Name(self.tenant, "unnamed"))
        for change in unnamed, replace(unnamed, step="end"), replace(start, id="1"), replace(start, step="end", id="2"):
            tracker.record(change)
        with self.assertLogs("plimsoll"), self.assertRaises(Error) as refusal:
            tracker.record(unnamed)
        self.assertEqual(refusal.exception.code, "id_conflict")
        self.kill_agent()
        self.start_agent()
        tracker.record(replace(start, id="3"))
        self.await_renew()
        tracker.record(end := self.change("end"))
        self.assert_billed(start, end)

    def test_bug_643_a_crowded_journal_knows_every_sandbox(self) -> None:
        names = [Name(self.tenant, f"{i}{'x' * 50_000}") for i in range(100)]  # long names take much room
        began = datetime.now(UTC)
        Tracker(self.agent, [Change(name, "start", began, Size(1000)) for name in names], running=names).close()
        for running in names, names[:0]:
            Tracker(self.agent, running=running).close()
            self.assertEqual(call(self.dir, None, "GET", "/v1/status")[0]["tracker"]["sandboxes"], len(running))
        self.assertEqual(self.agent.running(), [])

    def test_bugs_735_and_2209_a_sandbox_that_nothing_knows_fails_the_start(self) -> None:
        with self.assertLogs("plimsoll"), self.assertRaisesRegex(Error, "stranger"):
            self.track(running=[Name(self.tenant, "stranger")])

    def test_bug_3400_a_sandbox_that_a_restarted_agent_does_not_know_holds_up_no_other(self) -> None:
        start, lost = self.change("start"), replace(self.change("start"), name=Name(self.tenant, "lost"))
        self.track([start, lost], running=[start.name, lost.name]).close()
        tracker = self.track(running=[start.name, lost.name])
        self.agent.append([{"type": "reap", "tenant": self.tenant, "sandbox": "lost"}])
        self.kill_agent()
        self.start_agent()
        tracker.record(self.change("end"), timeout=PATIENCE)
        self.assertNotIn("sb", [listed["sandbox"] for listed in self.agent.running()])
        self.await_renew()  # the daemon still says that the other runs
        self.assertEqual([listed["sandbox"] for listed in self.agent.running()], ["lost"])
        tracker.record(replace(self.change("end"), name=lost.name), timeout=PATIENCE)
        self.assertEqual(self.agent.running(), [])

    def test_a_history_that_the_agent_refuses_fails_the_start(self) -> None:
        meter = self.meter(calls=1)
        self.track().record(meter)
        with self.assertLogs("plimsoll"), self.assertRaisesRegex(Error, "history's meter of"):
            self.track([replace(meter, meters={"calls": 2})])

    def test_trackers_of_two_names_share_an_agent(self) -> None:
        ours = self.track()
        ours.record(start := self.change("start"))
        theirs = self.track(name="collector")
        with self.assertLogs("plimsoll"), self.assertRaises(Error) as refusal:
            theirs.record(self.change("adopt"))
        self.assertEqual(refusal.exception.code, "taken")
        self.await_renew()
        ours.record(end := self.change("end"))
        self.assert_billed(start, end)

    def test_bug_744_a_change_by_a_clock_that_the_agent_never_saw_is_billed_at_its_true_time(self) -> None:
        tracker, true_time = self.track(), time.time_ns
        self.kill_agent()
        with mock.patch("time.time_ns", lambda: true_time() - 30 * 10**9):
            time.sleep(0.2)
            began = datetime.now(UTC)
            time.sleep(1.5)
        with contextlib.suppress(TimeoutError):  # it is late, and the clock is right again
            tracker.record(Change(self.name, "start", began - timedelta(seconds=30), Size(1000)), timeout=0)
        self.start_agent()
        tracker.record(end := self.change("end"))
        billed = sum(int(row["running_us"]) for row in self.bills())
        self.assertAlmostEqual(billed, micros(end.at) - micros(began), delta=100_000)

    def test_a_sandbox_that_is_not_named_is_ended_whatever_alive_says(self) -> None:
        for alive in (None, lambda name: True, lambda name: False):
            first = self.track()
            first.record(self.change("start"))
            first.close()
            self.track(alive=alive)
            self.assertEqual(self.agent.running(), [])

    def test_a_yes_overrules_a_list_that_left_out_a_sandbox_of_the_history(self) -> None:
        first = self.track()
        first.record(start := self.change("start"))
        first.close()
        second = self.track([start], alive=lambda name: True)
        self.await_renew()
        second.record(end := self.change("end"))
        self.assert_billed(start, end)

    def test_bug_501_an_earlier_tracker_is_fenced_for_good(self) -> None:
        old = Tracker(self.agent, running=[], lease=LEASE)
        old.record(start := self.change("start"))
        with self.assertLogs("plimsoll", "ERROR") as logs:
            new = self.track([start], running=[start.name])
            new.record(end := self.change("end"))
            self.kill_agent()
            self.start_agent()
            with self.assertRaises(Error) as refused:
                old.record(self.change("wake"))
        self.assertEqual((refused.exception.code, "for good" in logs.output[0]), ("fenced", True))
        new.record(self.meter(egress=1))
        self.assert_billed(start, end)

    def test_changes_wait_for_an_absent_agent(self) -> None:
        lock = threading.Lock()  # as a daemon has

        def alive(name: Name) -> bool:
            with lock:
                return True

        tracker = self.track(alive=alive)
        tracker.record(start := self.change("start", sizes={"gpu": 2}, dimensions={"region": "eu"}))
        with self.assertLogs("plimsoll") as logs:
            self.kill_agent()
            with self.assertRaisesRegex(TimeoutError, self.dir):
                tracker.record(self.meter(egress=5), timeout=2 * LEASE.total_seconds())
            eventually(lambda: logs.output)
        with lock:
            threading.Timer(LEASE.total_seconds(), self.start_agent).start()
            tracker.record(resize := self.change("resize", sizes={"gpu": 3}), timeout=PATIENCE)
        self.await_renew()
        tracker.record(end := self.change("end"))
        self.assert_billed(start, end)
        self.assertEqual(sum(int(row.get("values", {}).get("egress", 0)) for row in self.bills()), 5)
        events = [event for event in Cell([os.environ["STORE"]]).search(tenant=self.tenant) if event["type"] in ("claim", "renew", "usage")]
        for event in events:
            gpus = 2 if micros(event.get("reported_time", event["time"])) < micros(resize.at) else 3
            terms = (None if event["type"] == "usage" else {"gpu": gpus}, {"region": "eu"})
            self.assertEqual((event.get("sizes"), event.get("dimensions")), terms, event)
        self.assertGreater(len(events), 3)

    def test_a_start_given_again_during_a_restart_begins_no_run(self) -> None:
        tracker = self.track()
        tracker.record(start := self.change("start"))
        tracker.record(end := self.change("end"))
        self.kill_agent()
        self.start_agent()
        tracker.record(start)
        time.sleep(LEASE.total_seconds())
        self.assert_billed(start, end)

    def test_bug_635_an_old_stop_that_is_given_again_ends_no_later_run(self) -> None:
        tracker = self.track()
        tracker.record(first := self.change("start"))
        tracker.record(pause := self.change("hibernate", id="pause"))
        tracker.record(Change(self.name, "wake", pause.at, Size(1000)))
        tracker.record(old := self.change("end"))
        tracker.record(Change(self.name, "start", old.at + timedelta(microseconds=1), Size(1000)))
        tracker.record(pause)  # is confirmed before the restart
        self.kill_agent()
        self.start_agent()
        tracker.record(self.change("meter"))  # returns once the agent has the history
        tracker.record(self.change("resize"))  # is refused if the run has ended
        with self.assertLogs("plimsoll") as logs:
            self.kill_agent()
            with self.assertRaises(TimeoutError):
                tracker.record(pause, timeout=0.5)  # is still queued at the restart
            eventually(lambda: logs.output)
        self.start_agent()
        tracker.record(self.change("meter"))  # returns once the agent has the history
        tracker.record(self.change("resize"))  # is refused if the run has ended
        self.await_renew()
        tracker.record(end := self.change("end"))
        self.assertEqual(sum(int(row["running_us"]) for row in self.bills()), micros(end.at) - micros(first.at) - 1)

    def test_bug_638_no_answer_of_alive_ends_a_named_sandbox(self) -> None:
        first = self.track()
        first.record(self.change("start"))
        first.close()
        answers: list[bool] = []
        with self.assertLogs("plimsoll") as logs:
            tracker = self.track(alive=lambda name: answers[-1], running=[self.name])  # raises at first
            eventually(lambda: logs.output)
        answers.append(True)
        self.await_renew()
        answers.append(False)
        time.sleep(LEASE.total_seconds())
        self.kill_agent()
        self.start_agent()
        tracker.record(self.change("resize"))  # is refused if the sandbox was ended
        tracker.record(self.change("end"))

    def test_bug_640_a_death_during_the_first_question_does_not_make_an_absence_free(self) -> None:
        first = self.track()
        first.record(start := self.change("start"))
        first.close()
        time.sleep(2 * LEASE.total_seconds())
        deaths: list[Change] = []

        def alive(name: Name) -> bool:
            deaths.append(self.change("end"))
            return False

        second = Tracker(self.agent, [start], running=[start.name], lease=timedelta(seconds=30), alive=alive)
        eventually(lambda: deaths)
        time.sleep(LEASE.total_seconds())  # the daemon hears of the death later
        second.record(deaths[0])
        second.close()
        self.assert_billed(start, deaths[0])

    def test_bug_646_a_stop_that_grows_too_old_while_the_agent_runs_takes_effect(self) -> None:
        self.enterContext(mock.patch("plimsoll.tracker._LONG_WAIT", 1))
        self.agent = agent = RefusingAgent(self.dir)
        tracker, horizon = self.track(), datetime.now(UTC) - timedelta(hours=24)
        tracker.record(Change(self.name, "start", horizon + timedelta(seconds=3), Size(1000)))
        self.await_renew()
        agent.refusal = Error("journal_full", "no room")
        with self.assertLogs("plimsoll"), self.assertRaises(TimeoutError):
            tracker.record(Change(self.name, "end", horizon + timedelta(seconds=3.5)), timeout=4)
        agent.refusal = None
        tracker.record(self.change("meter"))
        self.assertEqual(agent.running(), [])

    def test_at_level_1_changes_stay_queued_and_the_cause_is_named(self) -> None:
        self.agent = agent = RefusingAgent(self.dir)
        agent.refusal = Error("level", "run `plimsoll cell upgrade`")
        start = self.change("start")
        with self.assertLogs("plimsoll"), self.assertRaisesRegex(TimeoutError, "cell upgrade"):
            Tracker(agent, [start], running=[start.name], timeout=0.5)
        with self.assertLogs("plimsoll"):
            tracker = self.track()
        with self.assertRaisesRegex(TimeoutError, "cell upgrade"):
            tracker.record(start, timeout=0.2)
        agent.refusal = None
        tracker.record(end := self.change("end"))
        self.assert_billed(start, end)

    def test_an_older_agent_is_refused_at_once(self) -> None:
        agent = RefusingAgent(self.dir)
        for refusal in Error("not_found", "this server has no PUT /v1/trackers/a"), Error("invalid", 'unknown field "running"'):
            agent.refusal = refusal
            with self.assertLogs("plimsoll"), self.assertRaisesRegex(Error, "upgrade the agent"):
                Tracker(agent, running=[], timeout=None)

    def test_retiring_waits_for_the_trackers_sandboxes(self) -> None:
        tracker = self.track()
        tracker.record(start := self.change("start"))
        self.process.terminate()
        time.sleep(4)  # longer than the agent waits for retries, and many leases
        self.assertIsNone(self.process.poll())
        tracker.record(end := self.change("end"))
        self.assertEqual(self.process.wait(PATIENCE), 0)
        self.assert_billed(start, end)
        self.start_agent()  # under a new epoch
        tracker.record(self.change("start"))
        tracker.record(self.change("end"))


if __name__ == "__main__":
    unittest.main()
