"""Owns the events of all of an agent's sandboxes."""

import collections
import itertools
import logging
import math
import threading
import time
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from datetime import timedelta

from .agent import Agent
from .events import MICROSECOND, Event, Name, Sandbox
from .lifecycle import Change, Lifecycles
from .transport import RETRY_PAUSE, Error

_log = logging.getLogger("plimsoll")

_MIN_LEASE = timedelta(milliseconds=300)
_RENEW_TICK = 0.05  # seconds; well within the journal's grace, so that renews are not moved
_MAX_SEND = 200  # events in one request; 200 of the largest fit its limit
_REFUSALS = ("invalid", "too_large", "id_conflict")  # the journal will never take the event


def _now() -> int:
    return time.time_ns() // 1000


def _list_running(agent: Agent, timeout: float | None) -> list[Sandbox]:
    deadline = time.monotonic() + (math.inf if timeout is None else timeout)
    while True:
        try:
            return agent.running()
        except Error as failure:
            if failure.code not in ("unavailable", "not_enrolled") or time.monotonic() > deadline:
                raise
        time.sleep(RETRY_PAUSE)


@dataclass
class _Pending:
    event: Event
    finished: bool = False
    refusal: Error | None = None


class Tracker:
    """Renews the sandboxes that run, gives every event an id, its true time, the lease and the size, and saves
    them in order through any outage of the agent. Its methods may be called from any thread.

    It starts by reconciling the journal with history, and waits up to timeout seconds for the agent to answer,
    and again to save that. Any sandbox that the journal lists and history does not is ended, so an agent can
    have only one Tracker.

    history is what really happened: the changes of every sandbox that is running, from the start, adopt or wake
    of its present run or earlier, and of every one whose stop record has not confirmed. Leave out a sandbox that
    stopped at an unknown time. It is charged up to its last renew, or until its machine went down.

    lease is the most that a customer overpays if the host is destroyed. alive is asked before each renew, so
    that a sandbox is not renewed between its death and the report of it. It may wait for a lock that callers
    of record hold.
    """

    def __init__(
        self, agent: Agent, history: Iterable[Change] = (), *, lease: timedelta = timedelta(seconds=30),
        alive: Callable[[Name], bool] = lambda name: True, timeout: float | None = 60,
    ) -> None:
        if lease < _MIN_LEASE:
            raise ValueError(f"the lease must be at least {_MIN_LEASE}, not {lease}")
        self._agent = agent
        self._alive = alive
        self._closed = threading.Event()
        self._changed = threading.Condition()  # guards the three below
        self._cycles = Lifecycles(lease // MICROSECOND)
        self._queue: collections.deque[_Pending] = collections.deque()
        self._problem: Error | None = None  # why the head of the queue is not saved

        self._cycles.reconcile(_list_running(agent, timeout), history, _now())
        threading.Thread(target=self._send, name="plimsoll-send", daemon=True).start()
        try:
            self._flush(timeout)
        except BaseException:
            self._stop()
            raise
        threading.Thread(target=self._renew, name="plimsoll-renew", daemon=True).start()

    def record(self, change: Change, timeout: float | None = None) -> None:
        """Saves a change. Give each sandbox's changes in order, as soon as they have happened.

        Error is a refusal. After TimeoutError the change stays in the queue, and is saved when the agent can.
        """
        with self._changed:
            if change.name not in self._cycles.running and not change.takes and not change.stops:
                raise Error("invalid", f"sandbox {change.name.sandbox!r} is not running, so it cannot have a {change.step}")
            self._cycles.apply(change, _now())
            self._enqueue()
            pending = self._queue[-1]
            self._await(pending, timeout)
        if pending.refusal:
            raise pending.refusal

    def close(self, timeout: float | None = 10) -> None:
        """Saves what is queued, and stops renewing. Sandboxes are left running, for the next Tracker to take up."""
        try:
            self._flush(timeout)
        finally:
            self._stop()

    def _stop(self) -> None:
        with self._changed:
            self._closed.set()
            self._changed.notify_all()

    def _enqueue(self) -> None:
        self._queue.extend(map(_Pending, self._cycles.events))
        self._cycles.events.clear()
        self._changed.notify_all()

    def _flush(self, timeout: float | None) -> None:
        with self._changed:
            self._enqueue()
            if self._queue:
                self._await(self._queue[-1], timeout)

    def _await(self, pending: _Pending, timeout: float | None) -> None:
        if not self._changed.wait_for(lambda: pending.finished or self._closed.is_set(), timeout):
            raise TimeoutError(f"not saved yet: {self._problem or 'the agent has not answered'}")
        if not pending.finished:
            raise Error("unavailable", "the tracker is closed")

    def _is_alive(self, name: Name) -> bool:
        try:
            return self._alive(name)
        except Exception:  # or no sandbox would be renewed again
            _log.exception("cannot tell whether %s is alive", name)
            return False

    def _renew(self) -> None:
        """Makes none while the agent fails. They follow later, with the times at which they were due."""
        while not self._closed.wait(_RENEW_TICK):
            asked = _now()  # before alive answers, so no renew is dated after a death
            with self._changed:
                due = [] if self._problem else self._cycles.due(asked)
            due = list(filter(self._is_alive, due))
            with self._changed:
                for name in due:
                    self._cycles.renew(name, asked, _now())
                self._enqueue()

    def _send(self) -> None:
        """Saves the queue from its head. It halves a request that is refused, to find the event at fault."""
        limit = _MAX_SEND
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._queue or self._closed.is_set())
                if self._closed.is_set():
                    return
                events = [pending.event for pending in itertools.islice(self._queue, limit)]
            failure = self._try(events)
            if failure and failure.code not in _REFUSALS:
                self._note_problem(failure)
                self._closed.wait(RETRY_PAUSE)
            elif failure and len(events) > 1:
                limit = len(events) // 2
            elif failure and failure.code != "id_conflict":
                _log.warning("the agent refused an event of %s: %s", events[0]["sandbox"], failure)
                self._finish(1, failure)
            else:  # an id that conflicts was saved before, under another lease
                self._finish(len(events), None)
                limit = min(2 * limit, _MAX_SEND)

    def _try(self, events: list[Event]) -> Error | None:
        try:
            self._agent.append(events)
        except Error as failure:
            return failure
        except TypeError as failure:  # a meter or a label that JSON cannot hold
            return Error("invalid", str(failure))
        return None

    def _note_problem(self, problem: Error) -> None:
        with self._changed:
            first, self._problem = not self._problem, problem
        if first:
            _log.warning("usage events cannot be saved, and will be retried: %s", problem)

    def _finish(self, count: int, refusal: Error | None) -> None:
        with self._changed:
            for _ in range(count):
                pending = self._queue.popleft()
                pending.finished, pending.refusal = True, refusal
            self._problem = None
            self._changed.notify_all()
