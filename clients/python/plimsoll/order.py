"""Puts a sandbox's history in order, as host/order.go does."""

import itertools
from collections.abc import Sequence

from .repeats import Task
from .timeline import CLOCK_SLACK, MAX_PROMPT


def in_order(given: Sequence[Task], slow: bool) -> Sequence[Task]:
    """The order given, since a clock can step back, unless the times tell a likelier life or it is plainly newest first.
    slow says that the clock is known to be showing some times again."""
    by_time = sorted(given, key=lambda task: task.when)
    newest_first = len(given) > 2 and all(b.when < a.when for a, b in itertools.pairwise(given))
    was, now = ([task for task in tasks if not task.needs_run] for tasks in (given, by_time))
    # A meter after a stop may have been refused, and a wrong clock may have dated it within a run.
    doubted = was != now or slow or any(map(_misdated, given))
    gain = _oddities(was) - _oddities(now) if doubted else _oddities(given) - _oddities(by_time)
    return by_time if gain > 0 or gain == 0 and newest_first else given


def _misdated(task: Task) -> bool:
    """Whether the journal puts a change far from the time that it was given."""
    return any(time and abs(task.at - time) > MAX_PROMPT for time in (task.found.time, task.found.moved_to))


def _oddities(history: Sequence[Task]) -> int:
    """Counts the takes of a sandbox that runs, and the other changes of one that does not."""
    count, runs, asleep = 0, False, False
    for change in (task.change for task in history):
        count += change.takes == runs and not (asleep and change.step == "end")
        runs, asleep = change.takes or runs and not change.stops, change.step == "hibernate"
    return count


def date_by_next(task: Task, following: Task, unchecked: bool, up: int, down: int) -> None:
    """For a time that two clocks showed, where the journal has taken the later reading. That cannot be after the sandbox's
    next change. The rest is from the journal's list."""
    this, then = task.found, following.found
    ordered = this.time <= then.time + CLOCK_SLACK if this.before_boot == then.before_boot else this.before_boot
    if task.change.name != following.change.name or this.too_old or then.too_old or ordered:
        return
    if task.at <= following.at:  # one clock gave both
        task.found, task.redated = this._replace(time=task.at + then.time - following.at, before_boot=then.before_boot), True
    elif unchecked and not this.before_boot and up < down and task.at <= down:
        task.found, task.redated = this._replace(time=task.at, before_boot=True), True
    elif not unchecked and task.at <= then.time:  # it was right then, and has gone back since
        task.found, task.redated = this._replace(time=task.at), True
