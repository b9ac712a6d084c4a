"""Tells a change that is given again from another with the same sandbox, step and time, as host/repeats.go does."""

import hashlib
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from typing import NamedTuple

from .change import Change, Size, event_id
from .events import Event, Found, micros
from .transport import Error

_MAX_REMEMBERED = 1 << 15  # the fewest recent changes that a tracker knows again by itself; the journal knows the rest


class Reply(NamedTuple):
    """What alive said. A yes shows life when it was asked, and a no shows death only by when it answered."""

    at: int
    alive: bool


@dataclass(eq=False)
class Task:
    """A change that waits to be saved."""

    change: Change
    id: str = ""
    queued: int = 0  # when it was recorded
    asks: bool = False  # it has yet to be looked up
    dated: bool = False  # a lookup has given its true time, by a checked clock
    known: bool = False  # a lookup has found it saved
    replies: list[Reply] = field(default_factory=list)  # for a take: what alive has said since it was queued
    located: int = 0  # when it happened, if only the journal knows the clock that dated it
    beyond: int = 0  # by how much it was after that, if the earlier boot's era has no room for it
    exact: bool = False  # the id covers its amounts
    repeat: bool = False  # this tracker was given it before
    unheeded: bool = False  # its caller has stopped waiting, and will not hear of a refusal
    tried: bool = False  # an append that failed may have saved it
    aged: Error | None = None  # the refusal of a stop that grew too old in the queue
    lease: int = 0  # to try in place of the tracker's
    finished: bool = False
    refusal: Error | None = None

    # For a change in the history, what the journal has said of it. Times are by the steady clock.
    found: Found = Found()
    when: int = 0  # it happened
    saved_by: int = 0  # if it is known, it had happened by then
    earliest: int = 0  # the least of when and the times of the later changes
    redated: bool = False  # a later change shows that another clock gave its time than the journal took
    is_new: bool = False  # with no lookup, the list or an append has shown that
    retaken: bool = False  # a later change is a take
    passed: bool = False  # a later change is saved, so this one has no say in what runs

    def __post_init__(self) -> None:
        self.at = micros(self.change.at)

    def event(self, size: Size, lease: int) -> Event:
        """Takes the size that the sandbox had before the change."""
        event = self.change.event(self.change.size if self.change.sizes else size, lease)
        event["id"] = self.id
        return event

    @property
    def needs_run(self) -> bool:
        """Whether it would begin a stay that it must not, were its sandbox stopped."""
        return not (self.change.takes or self.change.stops or self.repeat)


def not_running(change: Change) -> Error:
    return Error("invalid", f"sandbox {change.name.sandbox!r} is not running, so it cannot have a {change.step}")


def other_amounts(change: Change) -> Error:
    return Error(
        "id_conflict",
        f"sandbox {change.name.sandbox!r} already has a {change.step} at that time, with other amounts: give this one a time of its own",
    )


def _amounts(change: Change) -> str:
    """Stands for all that a change says which is billed."""
    text = f"{change.size[0]} {change.size[1]}" if change.sizes else ""
    text += "".join(f" {len(name.encode())} {name} {change.meters[name]}" for name in sorted(change.meters))
    return hashlib.sha256(text.encode()).hexdigest()[:16]


class Repeats:
    def __init__(self) -> None:
        self._recent: dict[str, str] = {}  # by id: what the first change with it said
        self._older: dict[str, str] = {}

    def identify(self, task: Task) -> Error | None:
        """Gives a task its id. The first change with a sandbox, step and time has the id of those three, and a later
        meter or resize with other amounts has one that covers them too. A sandbox cannot start or stop twice at one
        time, so that is a repeat, with an error if it has amounts that will not be billed."""
        change, amounts = task.change, _amounts(task.change)
        task.id = event_id(change.name, task.at, change.step)
        first = self._note(task.id, amounts)
        if first is None:
            return None
        if first == amounts or change.stops and not change.meters:
            task.repeat = True
        elif change.takes or change.stops:
            task.repeat = True
            return other_amounts(change)
        else:
            task.id, task.exact = event_id(change.name, task.at, f"{change.step} {amounts}"), True
            task.repeat = self._note(task.id, amounts) is not None
        return None

    def _note(self, key: str, amounts: str) -> str | None:
        if key in self._recent:
            return self._recent[key]
        first = self._older.get(key)
        if len(self._recent) == _MAX_REMEMBERED:
            self._recent, self._older = {}, self._recent
        self._recent[key] = first or amounts
        return first

    def refuse(self, task: Task, waiting: Iterable[Task]) -> None:
        """Forgets a change that was queued. Those of its step and time that wait behind it had their ids by it, and get them again."""
        self.forget(task.id)
        alike = [other for other in waiting if (other.change.step, other.at) == (task.change.step, task.at)]
        for other in alike:
            if not other.repeat:
                self.forget(other.id)
        for other in alike:
            other.repeat = other.exact = False
            self.identify(other)

    def identify_history(self, history: Iterable[Task]) -> Iterator[Task]:
        """Gives a sandbox's changes the ids that they had when they were recorded, and leaves out those that it has twice.
        A meter or resize that came before a take, and in no run, was refused then, and left its id to another."""
        refused: list[str] = []
        runs = False
        for task in history:
            if self.identify(task) or task.repeat:
                continue
            if not task.needs_run:
                if runs := task.change.takes:
                    for freed in refused:
                        self.forget(freed)
                refused = []
            elif not runs:
                refused.append(task.id)
            yield task

    def forget(self, key: str) -> None:
        """Takes back a change that was refused."""
        self._recent.pop(key, None)
        self._older.pop(key, None)
