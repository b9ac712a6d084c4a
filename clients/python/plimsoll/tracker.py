"""Owns the events of all of an agent's sandboxes."""

import dataclasses
import logging
import math
import threading
import time
from collections.abc import Callable, Iterable
from datetime import timedelta

from .agent import Agent, TimedIDs
from .change import Change
from .events import MICROSECOND, Name, Saved
from .lifecycle import Lifecycles, answer, events_of, failed
from .renews import MIN_LEASE
from .state import Planned
from .survey import MAX_SEND, look_up, survey
from .timeline import Clock, Timeline
from .transport import RETRY_PAUSE, Error

_log = logging.getLogger("plimsoll")

_RENEW_TICK = 0.05  # seconds; well within the journal's grace, so that renews are not moved
_GRANT_PAUSE = 10  # seconds for which no grant is waited for, after a wait that failed
_REFUSALS = ("invalid", "too_large", "id_conflict")  # the journal will never take the event


def _checked(history: Iterable[Change]) -> Iterable[Change]:
    """Leaves out what was refused when it was recorded, since a daemon keeps a change before that."""
    for change in history:
        try:
            change.check()
        except Error as refusal:
            _log.warning("a change of %r in the history is left out: %s", change.name, refusal)
        else:
            yield change


class Tracker:
    """Renews the sandboxes that run, gives every event an id, its true time, the lease and the size, and saves
    them in order through any outage of the agent. Its methods may be called from any thread.

    It starts by reconciling the journal with history, and waits up to timeout seconds for the agent to answer,
    and again to save that. Any sandbox that the journal lists and history does not is ended, so an agent can
    have only one Tracker.

    history is what really happened: the changes of every sandbox that is running, from the start, adopt or wake
    of its present run or earlier, and of every one whose stop record has not confirmed, each sandbox's in the
    order in which they happened. Leave out a sandbox that stopped at an unknown time. It is charged up to its last
    renew, or until its machine went down.

    lease is the most that a customer overpays if the host is destroyed. alive is asked before each renew, so
    that a sandbox is not renewed between its death and the report of it. It may wait for a lock that callers
    of record hold.
    """

    def __init__(
        self, agent: Agent, history: Iterable[Change] = (), *, lease: timedelta = timedelta(seconds=30),
        alive: Callable[[Name], bool] = lambda name: True, timeout: float | None = 60,
    ) -> None:
        if lease // MICROSECOND < MIN_LEASE:
            raise ValueError(f"the lease must be at least {MIN_LEASE * MICROSECOND}, not {lease}")
        self._agent = agent
        self._alive = alive
        self._clock = Clock()
        self._no_grants = -math.inf  # until then; only the sender uses it
        self._closed = threading.Event()

        self._changed = threading.Condition()  # guards the three below
        self._cycles = Lifecycles(lease // MICROSECOND, Timeline(self._clock.read()), _checked(history))
        self._problem: Error | None = None  # why nothing is being saved
        self._draining = False  # no more renews fall due

        survey(self._cycles, agent, self._clock, timeout)
        threading.Thread(target=self._send, name="plimsoll-send", daemon=True).start()
        try:
            self._flush(timeout)
        except BaseException:
            self._stop()
            raise
        threading.Thread(target=self._renew, name="plimsoll-renew", daemon=True).start()

    def record(self, change: Change, timeout: float | None = None) -> None:
        """Saves a change. Give each sandbox's changes in order, as soon as they have happened.

        Error is a refusal, and changes nothing. After TimeoutError the change stays in the queue, and is saved
        when the agent can. One that grows too old for the journal in the queue still takes effect, and is an Error
        only if it has meters, which are lost.
        """
        try:
            change.check()
        except Error as refusal:
            _log.warning("a change of %r is refused: %s", change.name, refusal)
            raise
        change = dataclasses.replace(change, meters=dict(change.meters), labels=dict(change.labels))  # it may outlast the call
        with self._changed:
            self._read_clock()
            task = self._cycles.record(change)
            self._changed.notify_all()
            try:
                self._await(lambda: task.finished, timeout)
            finally:
                task.unheeded = True
        if task.refusal:
            raise task.refusal

    def _look_up(self) -> None:
        """Asks about the changes that happened before the tracker began. They wait while it fails."""
        with self._changed:
            asked, questions = self._read_clock(), self._cycles.late_questions(MAX_SEND)
        if not questions:
            return
        try:
            found = look_up(self._agent, questions)
        except Error as failure:
            if failure.code not in (*_REFUSALS, "not_found"):
                raise
            found = []
        with self._changed:
            self._read_clock()
            self._cycles.told(len(questions), found, asked)

    def close(self, timeout: float | None = 10) -> None:
        """Saves what is queued, and stops renewing. Sandboxes are left running, for the next Tracker to take up."""
        with self._changed:
            self._draining = True
        try:
            self._flush(timeout)
        finally:
            self._stop()

    def _stop(self) -> None:
        with self._changed:
            self._closed.set()
            self._changed.notify_all()

    def _read_clock(self) -> int:
        """The lock must be held."""
        self._cycles.clock.observe(self._clock.read())
        return self._cycles.clock.now

    def _flush(self, timeout: float | None) -> None:
        with self._changed:
            self._await(lambda: self._cycles.idle, timeout)

    def _await(self, done: Callable[[], bool], timeout: float | None) -> None:
        if not self._changed.wait_for(lambda: done() or self._closed.is_set(), timeout):
            raise TimeoutError(f"not saved yet: {self._problem or 'the agent has not answered'}")
        if not done():
            raise Error("unavailable", "the tracker is closed")

    def _is_alive(self, name: Name) -> bool | None:
        try:
            return bool(self._alive(name))
        except Exception:  # or no sandbox would be renewed again
            _log.exception("cannot tell whether %s is alive", name)
            return None

    def _renew(self) -> None:
        """Only notes which sandboxes are alive, so nothing grows while the agent fails. The renews follow when it
        is back, with the times at which they were due."""
        while not self._closed.wait(_RENEW_TICK):
            with self._changed:
                asked = self._read_clock()  # before alive answers, so no renew is dated after a death
                due = [] if self._draining else self._cycles.due()
            if answers := [(name, alive) for name in due if (alive := self._is_alive(name)) is not None]:
                with self._changed:
                    for name, alive in answers:
                        self._cycles.heard(name, asked, alive)
                    self._changed.notify_all()

    def _send(self) -> None:
        """Saves what the sandboxes have to save. It halves a request that is refused, to find the event at fault."""
        limit = MAX_SEND
        while not self._closed.is_set():
            steps: list[Planned] = []
            results: list[Saved] | Error
            try:
                self._look_up()
                if not (steps := self._plan(limit)):
                    continue
                results = self._save(steps)
            except Error as failure:
                results = failure
            if isinstance(results, Error) and (results.code not in _REFUSALS or not steps):
                if results.code == "journal_full":  # so many may never fit
                    limit = max(len(steps) // 2, 1)
                self._note_problem(steps, results)
                self._closed.wait(RETRY_PAUSE)
                continue
            if isinstance(results, Error) and len(steps) > 1:
                limit = len(steps) // 2
                continue
            if isinstance(results, Error) and results.code != "id_conflict":
                _log.warning("the agent refused an event of %s: %s", steps[0].event["sandbox"], results)
            else:
                limit = min(2 * limit, MAX_SEND)
            with self._changed:
                self._read_clock()
                answer(steps, results)
                self._problem = None
                self._changed.notify_all()

    def _plan(self, limit: int) -> list[Planned]:
        """Waits until a sandbox may have something to save."""
        with self._changed:
            self._changed.wait_for(lambda: not self._cycles.idle or self._closed.is_set())
            asked, unsure = self._read_clock(), bool(self._cycles.unsure)
        listing = self._agent.listing() if unsure else None
        with self._changed:
            self._read_clock()
            if listing:
                self._cycles.relist(listing, asked)
            steps = [] if self._closed.is_set() else self._cycles.plan(limit)
            self._changed.notify_all()
            return steps

    def _save(self, steps: list[Planned]) -> list[Saved]:
        """Does without a grant that cannot be had, since a change has already happened."""
        events = TimedIDs(events_of(steps))
        if steps[0].basis.by_journal:
            return self._agent.backfill(events, steps[0].basis.clock)
        if time.monotonic() > self._no_grants:
            try:
                return self._agent.append(events)
            except Error as failure:
                if failure.code != "no_grant":
                    raise
            self._no_grants = time.monotonic() + _GRANT_PAUSE
        return self._agent.append(events, ungranted=True)

    def _note_problem(self, steps: list[Planned], problem: Error) -> None:
        with self._changed:
            first, self._problem = not self._problem, problem
            failed(steps)
        if first:
            _log.warning("usage events cannot be saved, and will be retried: %s", problem)
