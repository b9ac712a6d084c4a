"""Plays seeded stories to an Outbox, with a model in place of the agent. Run by internal/testing/e2e/kittest."""

import random
import unittest
from collections import Counter
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from typing import cast

from plimsoll import Change, Name, Size, Step, Uptime
from plimsoll.outbox import Entry, Outbox
from plimsoll.schedule import Schedule

NAMES = [Name("t", str(i)) for i in range(4)]
EPOCH = datetime(2027, 1, 1, tzinfo=UTC)


class SendsChangesFirst(Outbox):
    """A planted bug."""

    def ready(self) -> list[Entry]:
        return list(self.queue)


class NamesOnlyConfirmed(Outbox):
    """Another."""

    def running(self) -> list[Name]:
        return [name for name, sandbox in self._sandboxes.items() if sandbox.runs]


def adopts(outbox: Outbox) -> Counter[Name]:
    return Counter(entry.name for entry in outbox.queue if entry.json["step"] == "adopt")


def play(seed: int, kind: type[Outbox]) -> None:
    dice, outbox = random.Random(seed), kind(1, [], [], 0, EPOCH)
    running: set[Name] = set()  # in truth
    known: set[Name] = set()  # to the agent
    changed: dict[Name, str] = {}  # the time of the last change that the agent has
    recorded: dict[Name, datetime] = {}  # that of its last change
    for now in range(1, 200):
        time, name = EPOCH + timedelta(seconds=now), dice.choice(NAMES)
        match dice.choice(["change", "ask", "ask", "send", "restart"]):
            case "change":
                steps: list[Step] = ["resize", "end", "adopt"] if name in running else ["start"]
                step = dice.choice(steps)
                (running.discard if step == "end" else running.add)(name)
                outbox.record(Change(name, step, time, Size(1)), now, time)
                recorded[name] = time
            case "ask":
                asked, names = outbox.begin_round(time, outbox.take_due(now, 10))
                assert set(names) == running, "alive is asked about the running sandboxes"
                outbox.end_round(asked, [(name, True) for name in names])
                waiting = [name for asked in outbox.rounds.values() for name in asked.answers if asked.time > recorded[name]]
                assert sorted(waiting) == sorted(running), "each has its last yes waiting, and no other"
                earlier = Counter(name for asked in outbox.rounds.values() for name in asked.answers if asked.time <= recorded[name])
                assert earlier <= adopts(outbox), "an earlier yes waits only before an adopt"
            case "restart":
                last = {entry.name: entry for entry in (*outbox.history(), *(e for e in outbox.queue if e not in outbox.ready()))}
                assert {name for name, entry in last.items() if not entry.stops} == running, "the history and the changes that wait have what runs"
                assert {entry.name for entry in outbox.queue if entry not in outbox.history()} <= set(adopts(outbox)), "only an adopt holds any back"
                given = {entry.name: entry for entry in outbox.history()}
                assert {name for name, entry in given.items() if not entry.stops} <= set(outbox.running()), "a run of the history is unnamed"
                assert set(outbox.running()) <= given.keys(), "a name is unknown to the history"
                assert not any(given[name].stops for name in outbox.running()), "a sandbox that the history ends is named"
            case "send":
                while outbox.queue or outbox.rounds:
                    entries = outbox.ready()
                    for entry in entries:
                        (known.discard if entry.stops else known.add)(entry.name)
                        changed[entry.name] = entry.json["at"]
                    outbox.settle(entries, {entry.name for entry in entries} - known, now)
                    if outbox.rounds:
                        _, asked = outbox.rounds.popitem(last=False)
                        assert all(name in known and changed[name] < asked.time.isoformat() for name in asked.answers), "no answer is stale"


def sent_after_outage(story: str) -> list[str]:
    """Plays one word a second to a running sandbox, and returns the order in which an agent that comes back hears of them."""
    outbox = Outbox(1, [Change(NAMES[0], "start", EPOCH, Size(1))], NAMES[:1], 0, EPOCH)
    outbox.rounds.clear()
    outbox.started([])
    for now, word in enumerate(story.split()):
        time = EPOCH + timedelta(seconds=now)
        if word in ("yes", "no"):
            asked, names = outbox.begin_round(time, outbox.take_due(now, 10))
            outbox.end_round(asked, [(name, word == "yes") for name in names])
        else:
            outbox.record(Change(NAMES[0], cast(Step, word), time, Size(1)), now, time)
    sent: list[str] = []
    while outbox.queue or outbox.rounds:
        sent += [f"{entry.json['step']} {entry.at.second}" for entry in outbox.ready()]
        outbox.settle(outbox.ready(), [], 0)
        if outbox.rounds:
            _, asked = outbox.rounds.popitem(last=False)
            sent.append(f"{'yes' if asked.answers[NAMES[0]] else 'no'} {asked.time.second}")
    return sent


class OutboxTest(unittest.TestCase):
    def test_stories(self) -> None:
        for seed in range(100):
            with self.subTest(seed):
                play(seed, Outbox)

    def test_a_planted_bug_is_caught(self) -> None:
        for kind, complaint in (SendsChangesFirst, "stale"), (NamesOnlyConfirmed, "unnamed"):
            with self.assertRaisesRegex(AssertionError, complaint):
                for seed in range(100):
                    play(seed, kind)

    def test_bug_648_a_history_begins_with_no_confirmed_stop(self) -> None:
        outbox, fast = Outbox(1, [], [], 0, EPOCH), EPOCH + timedelta(hours=1)
        steps: list[tuple[Step, datetime]] = [("start", EPOCH), ("end", fast), ("start", EPOCH + timedelta(seconds=2))]
        for step, time in steps:
            outbox.settle([outbox.record(Change(NAMES[0], step, time, Size(1)), 0, time)], NAMES if step == "end" else [], 0)
        self.assertEqual([entry.json["step"] for entry in outbox.history()], ["start"])

    def test_bug_2200_an_outage_keeps_the_yes_on_either_side_of_the_first_no(self) -> None:
        self.assertEqual(sent_after_outage("yes yes no no yes yes yes"), ["yes 1", "no 2", "yes 4", "yes 6"])

    def test_bug_2009_a_change_follows_the_answers_before_it(self) -> None:
        self.assertEqual(sent_after_outage("yes yes no start meter yes"), ["meter 4", "yes 1", "no 2", "start 3", "yes 5"])
        self.assertEqual(sent_after_outage("yes yes start yes no end"), ["yes 1", "start 2", "yes 3", "no 4", "end 5"])
        self.assertEqual(sent_after_outage("yes resize yes end"), ["resize 1", "end 3"])

    def test_bug_2005_a_history_has_nothing_of_an_earlier_life(self) -> None:
        outbox = Outbox(1, [], [], 0, EPOCH)
        steps: list[Step] = ["start", "hibernate", "start", "hibernate", "wake"]
        for now, step in enumerate(steps):
            change = Change(NAMES[0], step, EPOCH + timedelta(seconds=now), Size(1))
            change = change if now else replace(change, sizes={"gpu": 8}, dimensions={"tier": "gpu"})
            outbox.settle([outbox.record(change, now, change.at)], NAMES if change.stops else [], now)
        self.assertEqual([entry.json["step"] for entry in outbox.history()], ["wake"])

    def test_bug_2211_a_change_that_was_sent_twice_leaves_no_gap_in_the_history(self) -> None:
        outbox = Outbox(1, [], [], 0, EPOCH)
        steps: list[Step] = ["start", "resize", "hibernate", "wake", "hibernate"]
        entries = [outbox.record(Change(NAMES[0], step, EPOCH, Size(1)), 0, EPOCH) for step in steps]
        for number in 1, 2, 4:  # only the last was given again by the daemon
            entries[number].outdated = True
        outbox.settle(entries, [], 0)
        self.assertEqual(outbox.history(), entries[:4])

    def test_bug_5542_a_late_end_of_an_earlier_run_leaves_the_sandbox_running(self) -> None:
        outbox = Outbox(1, [], [], 0, EPOCH)
        life: list[tuple[Step, int]] = [("start", 0), ("start", 2), ("end", 1)]
        for step, second in life:
            change = Change(NAMES[0], step, EPOCH + timedelta(seconds=second), Size(1))
            outbox.settle([outbox.record(change, 3, EPOCH + timedelta(seconds=3))], [], 3)
        self.assertEqual(outbox.running(), NAMES[:1])

    def test_bug_5321_an_end_waits_for_the_yes_that_overrules_the_list(self) -> None:
        outbox = Outbox(1, [Change(NAMES[0], "start", EPOCH, Size(1))], [], 0, EPOCH)
        outbox.started([])
        asked, names = outbox.begin_round(EPOCH + timedelta(seconds=1), outbox.take_due(1, 10))
        outbox.end_round(asked, [(name, True) for name in names])
        outbox.record(Change(NAMES[0], "end", EPOCH + timedelta(seconds=2)), 2, EPOCH + timedelta(seconds=2))
        self.assertEqual((outbox.ready(), outbox.running()), ([], NAMES[:1]))

    def test_bug_5321_a_stop_is_unnamed_only_if_nothing_has_shown_a_run_since_the_list(self) -> None:
        def at(second: int) -> datetime:
            return EPOCH + timedelta(seconds=second)

        def is_unnamed(*given: tuple[Step, int], history: bool = True, named: bool = False, alive: bool | None = None) -> bool:
            outbox = Outbox(1, [Change(NAMES[0], "start", at(2), Size(1))] * history, NAMES[:named], 0, at(10))
            outbox.started([])
            asked, names = outbox.begin_round(at(11), outbox.take_due(1, 10))
            outbox.end_round(asked, [(name, alive) for name in names if alive is not None])
            return [outbox.record(Change(NAMES[0], step, at(second), Size(1)), 2, at(20)) for step, second in given][-1].unnamed

        self.assertTrue(is_unnamed(("end", 20)))
        self.assertTrue(is_unnamed(("hibernate", 20), alive=False))
        self.assertTrue(is_unnamed(("start", 1), ("resize", 3), ("end", 20)))
        self.assertFalse(is_unnamed(("end", 9)))
        self.assertFalse(is_unnamed(("end", 20), history=False))
        self.assertFalse(is_unnamed(("end", 20), named=True))
        self.assertFalse(is_unnamed(("end", 20), alive=True))
        self.assertFalse(is_unnamed(("start", 9), ("end", 20)))
        self.assertFalse(is_unnamed(("resize", 12), ("end", 20)))

    def test_bug_5925_a_change_of_the_past_does_not_say_that_an_unnamed_sandbox_runs(self) -> None:
        for named in "", "1":
            start = Change(NAMES[0], "start", EPOCH, Size(1), id=named)
            for given in start, Change(NAMES[0], "resize", EPOCH + timedelta(seconds=1), Size(2)):
                now = EPOCH + timedelta(seconds=10)
                outbox = Outbox(1, [start], [], 0, now)
                outbox.started([])
                entry = outbox.record(given, 0, now)
                self.assertEqual((outbox.may_run(NAMES[0]), outbox.running()), (False, []))
                outbox.settle([entry], [], 0)
                self.assertEqual((outbox.may_run(NAMES[0]), outbox.running()), (False, []))

    def test_bug_5965_a_start_is_known_by_its_id_though_the_history_rounded_it(self) -> None:
        start, now = Change(NAMES[0], "start", EPOCH + timedelta(seconds=0.5), Size(1), id="1"), EPOCH + timedelta(seconds=10)
        outbox = Outbox(1, [replace(start, at=EPOCH)], [], 0, now)
        outbox.started([])
        outbox.record(start, 0, now)
        self.assertEqual((outbox.may_run(NAMES[0]), outbox.running()), (False, []))

    def test_bug_5928_an_old_start_stays_out_of_the_history_however_often_it_is_given(self) -> None:
        outbox, now = Outbox(1, [], [], 0, EPOCH), EPOCH + timedelta(seconds=9)
        start, end = Change(NAMES[0], "start", EPOCH + timedelta(seconds=1), Size(1)), Change(NAMES[0], "end", EPOCH + timedelta(seconds=2))
        outbox.settle([outbox.record(change, 0, now) for change in (start, end)], NAMES[:1], 0)
        for _ in range(3):
            again = outbox.record(start, 0, now)
            self.assertEqual((outbox.history(), outbox.running()), ([], []))
            again.outdated = True
            outbox.settle([again], NAMES[:1], 0)

    def test_bug_5321_uptimes_say_whether_a_stop_follows_the_list(self) -> None:
        for elapsed_ns, second in (9, 1), (11, -1):
            outbox = Outbox(1, [Change(NAMES[0], "start", EPOCH - timedelta(seconds=9), Size(1))], [], 0, EPOCH, Uptime("b", 10))
            at = EPOCH + timedelta(seconds=second)
            self.assertEqual(outbox.record(Change(NAMES[0], "end", at, uptime=Uptime("b", elapsed_ns)), 0, at).unnamed, elapsed_ns > 10)

    def test_bug_2010_a_meter_in_the_history_does_not_say_that_its_sandbox_runs(self) -> None:
        meters = [Change(name, "meter", EPOCH, meters={"tokens": 1}) for name in NAMES[:2]]
        self.assertEqual(Outbox(1, meters, NAMES[:1], 0, EPOCH).running(), NAMES[:1])

    def test_the_start_asks_at_once_only_about_what_the_list_leaves_out(self) -> None:
        outbox = Outbox(1, [Change(name, "start", EPOCH, Size(1)) for name in NAMES[:2]], NAMES[:1], 0, EPOCH)
        outbox.started([])
        self.assertEqual([outbox.take_due(now, 10) for now in (0.5, 1)], [NAMES[1:2], NAMES[:2]])

    def test_sandboxes_are_due_in_a_few_sweeps_each_within_a_period_of_its_last(self) -> None:
        schedule, sweeps_in = Schedule(100, lambda: 0.5), [0, 0, 0]
        last: dict[Name, int] = {}
        for now in range(1500):
            for name in (Name(str(i), str(now)) for i in range(10) if now < 250):
                schedule.add(name, now)
                last[name] = now
            for name in [name for name in last if name.tenant != "0"] if now == 500 else []:
                schedule.remove(name)
                del last[name]
            names = schedule.take(now, 1000)
            self.assertLessEqual(set(names), last.keys())
            last.update(dict.fromkeys(names, now))
            self.assertGreater(min(last.values()), now - 100)
            sweeps_in[now // 500] += bool(names)
        self.assertLessEqual(sweeps_in[0], 15)
        self.assertEqual(sweeps_in[2], 5)

    def test_a_sandbox_that_stops_while_its_sweep_is_asked_about_is_left_out(self) -> None:
        outbox = Outbox(1, [Change(name, "start", EPOCH, Size(1)) for name in NAMES[:2]], NAMES[:2], 0, EPOCH)
        due = outbox.take_due(1, 10)
        outbox.record(Change(NAMES[0], "end", EPOCH + timedelta(seconds=1)), 1, EPOCH + timedelta(seconds=1))
        self.assertEqual(outbox.begin_round(EPOCH + timedelta(seconds=1), due)[1], NAMES[1:2])

    def test_bug_3000_ids_tell_a_new_change_from_an_old_one_of_the_same_time(self) -> None:
        outbox = Outbox(1, [], [], 0, EPOCH)
        start, end = (Change(NAMES[0], cast(Step, step), EPOCH, Size(1), id=step) for step in ("start", "end"))
        outbox.settle([outbox.record(change, 0, EPOCH) for change in (start, end)], NAMES, 0)
        outbox.record(start, 0, EPOCH)
        self.assertEqual((outbox.history(), outbox.running()), ([], []))
        restart = outbox.record(replace(start, id="restart"), 0, EPOCH)
        self.assertEqual((outbox.history(), outbox.running()), ([restart], NAMES[:1]))


if __name__ == "__main__":
    unittest.main()
