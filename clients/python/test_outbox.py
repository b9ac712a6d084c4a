"""Plays seeded stories to an Outbox, with a model in place of the agent. Run by internal/testing/e2e/kittest."""

import random
import unittest
from datetime import UTC, datetime, timedelta

from plimsoll import Change, Name, Size, Step
from plimsoll.outbox import Outbox, Round

NAMES = [Name("t", str(i)) for i in range(4)]
EPOCH = datetime(2027, 1, 1, tzinfo=UTC)


class SendsStaleAnswers(Outbox):
    """A planted bug."""

    def answers(self, asked: Round) -> list[tuple[Name, bool]]:
        return list(asked.answers.items())


def play(seed: int, kind: type[Outbox]) -> None:
    dice, outbox = random.Random(seed), kind(1, [], EPOCH)
    running: set[Name] = set()  # in truth
    known: set[Name] = set()  # to the agent
    changed: dict[Name, str] = {}  # the time of the last change that the agent has
    for now in range(1, 200):
        time, name = EPOCH + timedelta(seconds=now), dice.choice(NAMES)
        match dice.choice(["change", "ask", "ask", "send", "restart"]):
            case "change":
                steps: list[Step] = ["resize", "end"] if name in running else ["start"]
                step = dice.choice(steps)
                (running.discard if step == "end" else running.add)(name)
                outbox.record(Change(name, step, time, Size(1)), now, time)
            case "ask":
                asked, names = outbox.begin_round(now, time, 10)
                assert set(names) == running, "alive is asked about the running sandboxes"
                outbox.end_round(asked, [(name, True) for name in names])
                waiting = [name for asked in outbox.rounds.values() for name, _ in Outbox.answers(outbox, asked)]
                assert sorted(waiting) == sorted(running), "each has its last yes waiting, and no other"
            case "restart":
                last = {entry.name: entry for entry in outbox.history()}
                assert {name for name, entry in last.items() if not entry.stops} == running, "the history has what runs"
            case "send":
                entries = list(outbox.queue)
                for entry in entries:
                    (known.discard if entry.stops else known.add)(entry.name)
                    changed[entry.name] = entry.json["at"]
                outbox.settle(entries, {entry.name for entry in entries} - known, now)
                while outbox.rounds:
                    _, asked = outbox.rounds.popitem(last=False)
                    assert all(changed[name] < asked.time.isoformat() for name, _ in outbox.answers(asked)), "no answer is stale"


class OutboxTest(unittest.TestCase):
    def test_stories(self) -> None:
        for seed in range(100):
            with self.subTest(seed):
                play(seed, Outbox)

    def test_a_planted_bug_is_caught(self) -> None:
        with self.assertRaisesRegex(AssertionError, "stale"):
            for seed in range(100):
                play(seed, SendsStaleAnswers)

    def test_bug_648_a_history_begins_with_no_confirmed_stop(self) -> None:
        outbox, fast = Outbox(1, [], EPOCH), EPOCH + timedelta(hours=1)
        steps: list[tuple[Step, datetime]] = [("start", EPOCH), ("end", fast), ("start", EPOCH + timedelta(seconds=2))]
        for step, time in steps:
            outbox.settle([outbox.record(Change(NAMES[0], step, time, Size(1)), 0, time)], NAMES if step == "end" else [], 0)
        self.assertEqual([entry.json["step"] for entry in outbox.history()], ["start"])

    def test_an_outage_keeps_the_last_yes_before_the_first_no(self) -> None:
        outbox = Outbox(1, [Change(NAMES[0], "start", EPOCH, Size(1))], EPOCH)
        outbox.started([])
        for now, alive in enumerate([True, True, False, False, True, True]):
            asked, names = outbox.begin_round(now, EPOCH + timedelta(seconds=now), 10)
            outbox.end_round(asked, [(name, alive) for name in names])
        self.assertEqual([(r.time.second, outbox.answers(r)[0][1]) for r in outbox.rounds.values()], [(1, True), (2, False), (5, True)])


if __name__ == "__main__":
    unittest.main()
