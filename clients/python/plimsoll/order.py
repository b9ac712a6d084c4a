"""Puts a sandbox's history in order, as host/order.go does."""

import itertools
from collections.abc import Sequence

from .repeats import Task


def in_order(given: Sequence[Task]) -> Sequence[Task]:
    """The order given, since a clock can step back, unless the times tell a likelier life or it is plainly newest first."""
    by_time = sorted(given, key=lambda task: task.at)
    newest_first = len(given) > 2 and all(b.at < a.at for a, b in itertools.pairwise(given))
    gain = _oddities(given) - _oddities(by_time)
    return by_time if gain > 0 or gain == 0 and newest_first else given


def _oddities(history: Sequence[Task]) -> int:
    """Counts the takes of a sandbox that runs, and the other changes of one that does not."""
    count, runs, asleep = 0, False, False
    for change in (task.change for task in history):
        count += change.takes == runs and not (asleep and change.step == "end")
        runs, asleep = change.takes or runs and not change.stops, change.step == "hibernate"
    return count
