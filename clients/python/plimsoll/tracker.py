"""Queues a daemon's changes, and posts them to the tracker that its agent runs."""

import itertools
import json
import logging
import os
import random
import secrets
import threading
import time
from collections.abc import Callable, Iterable, Iterator
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from typing import Any, TypeVar
from urllib.parse import urlencode

from .agent import Agent
from .change import Change, Uptime
from .clocks import Clocks
from .events import Name, micros
from .outbox import Entry, Outbox, Round, name_json
from .transport import RETRY_PAUSE, Error, Line

_log = logging.getLogger("plimsoll")

_MIN_LEASE = timedelta(milliseconds=300)
_TICK = 0.05  # seconds between looks for sandboxes that are due
_ANSWERS_WAIT = 0.1  # seconds for which answers wait for the rest of their sweep; well within the journal's grace
_START_WAIT = 2  # seconds for which a new tracker waits for a journal that is not ready
_CLOCK_JUMP = 1  # seconds by which the wall clock outruns the monotonic one across a suspension
_LONG_WAIT = 60  # seconds in the queue after which a change goes in a history, where it may be past --max-late
_DEFAULT_MAX_LATE_MS = 24 * 3_600_000
_MAX_ITEMS, _MAX_BYTES = 1000, 1 << 19  # of one request
_NOT_READY = ("level", "not_enrolled", "sealed", "journal_full")  # the codes of a journal that takes no events at present
_HOPELESS = ("not_found", "too_large", "invalid", "id_conflict", "taken", "forbidden")  # the codes with which a start fails at once

_Item = TypeVar("_Item")


class Stopped(Exception):
    """The Tracker is closed, or has failed. This is no refusal: the change may have been saved, and belongs in the next Tracker's history."""


class Tracker:
    """Has the agent renew the sandboxes that run, and save their changes in order through any outage. Its methods
    may be called from any thread, but only in the process that made it.

    It starts by giving the agent history and running, and waits up to timeout seconds until those are saved.
    An agent has one tracker of each name: starting this one fences the last, whose calls then raise Error with
    the code "fenced".

    running is every sandbox that runs now. Each is charged for the daemon's absence. The start fails if neither the
    history nor the journal knows one of them. A sandbox that running leaves out is charged up to its last renew, or
    until its machine went down.

    history is what really happened: the changes of every sandbox that is running, from the start, adopt or wake
    of its present run or earlier, and every change that record has not confirmed, each sandbox's in the
    order in which they happened. The start fails if one of them is invalid.

    lease is the most that a customer overpays if the host is destroyed. alive is asked before each renew, so
    that a sandbox is not renewed between its death and the report of it. An exception is no answer.
    alive may wait for a lock that the daemon holds while it makes the Tracker or calls record.
    """

    def __init__(
        self, agent: Agent, history: Iterable[Change] = (), *, running: Iterable[Name], name: str = "",
        lease: timedelta = timedelta(seconds=30), alive: Callable[[Name], bool] | None = None, timeout: float | None = 60,
    ) -> None:
        if lease < _MIN_LEASE:
            raise ValueError(f"the lease must be at least {_MIN_LEASE}, not {lease}")
        self._pid = os.getpid()
        self._agent = agent
        self._alive = alive
        self._lease = lease
        self._token = secrets.token_hex(16)
        self._query = f"?{urlencode({'name': name})}" if name else ""
        self._seq = itertools.count(1)
        self._closed = threading.Event()
        self._line = Line()
        self._agent_boot_id: str | None = None  # that of the agent's kernel, once the agent has answered
        self._max_late_ms = _DEFAULT_MAX_LATE_MS  # likewise

        self._changed = threading.Condition()  # guards all below
        self._clocks = Clocks()
        listed, listed_at = [Name(*each) for each in running], self._clocks.read()
        self._outbox = Outbox(lease.total_seconds() / 3, _checked(history), listed, time.monotonic(), *listed_at, random.SystemRandom().random)
        self._clocks.look()
        self._started = False  # the agent's present process has the history
        self._resumes = False  # some process of the agent has had it
        self._problem: Error | None = None  # why nothing is being saved
        self._ending: Exception = Stopped("the tracker is closed")  # what calls raise once it has stopped
        self._draining = False  # no more renews fall due

        try:
            with self._changed:
                threading.Thread(target=self._keep_on, args=[self._ask], name="plimsoll-ask", daemon=True).start()
                threading.Thread(target=self._keep_on, args=[self._send], name="plimsoll-send", daemon=True).start()
                self._await_start(timeout)
        except BaseException:
            self._stop()
            raise

    def _await_start(self, timeout: float | None) -> None:
        """With nothing to save, a tracker that the journal is not ready for may start later, and queues changes meanwhile."""

        def is_decided() -> bool:
            return self._started and not self._outbox.owes_first_renews or self._problem_is(*_HOPELESS)

        may_start_later = not self._outbox.history() and not self._outbox.running()
        first_wait = _START_WAIT if timeout is None else min(timeout, _START_WAIT)
        self._changed.wait_for(lambda: is_decided() or self._closed.is_set(), first_wait)
        self._await(lambda: is_decided() or may_start_later and self._problem_is(*_NOT_READY), None if timeout is None else timeout - first_wait)
        if self._problem and self._problem_is(*_HOPELESS):
            raise self._problem

    def record(self, change: Change, timeout: float | None = None) -> None:
        """Saves a change. Give each sandbox's changes in order, as soon as they have happened.

        After Stopped, or Error with the code "fenced", give the change to the next Tracker.
        Any other Error is a refusal, and changes nothing. After TimeoutError, which says what the change waits for, it stays
        in the queue and is saved when the agent can. One that grows too old for the journal in the queue still takes effect,
        and is an Error only if its meters could not be told from a retry.
        """
        if os.getpid() != self._pid:
            raise Error("forked", "a Tracker's threads do not outlive a fork: make it afterwards, or hand the change to the process that made it")
        try:
            change.check()
        except Error as refusal:
            _log.warning("a change of %r is refused: %s", change.name, refusal)
            raise
        with self._changed:
            if self._closed.is_set():
                raise self._ending_anew()
            entry = self._outbox.record(self._with_uptime(change), time.monotonic(), datetime.now(UTC))
            self._changed.notify_all()
            self._await(lambda: not entry.queued, timeout)
        if entry.refusal:
            raise entry.refusal

    def _with_uptime(self, change: Change) -> Change:
        """The agent may be away for all the time that a clock is wrong. The lock must be held."""
        self._clocks.look()
        uptime = change.uptime or self._clocks.uptime_at(1000 * micros(change.at), self._agent_boot_id or "")
        return replace(change, uptime=uptime, uptime_deduced=True) if uptime != change.uptime else change

    def close(self, timeout: float | None = 10) -> None:
        """Saves what is queued, and stops renewing. Sandboxes are left running, for the next Tracker to take up."""
        if os.getpid() != self._pid:
            return
        try:
            with self._changed:
                self._draining = True
                self._await(lambda: not self._outbox.queue and (not self._outbox.rounds or self._closed.is_set()), timeout)
        finally:
            self._stop()

    def _stop(self) -> None:
        with self._changed:
            self._closed.set()
            self._line.hang_up()  # or a start that was given up could yet fence the next tracker
            self._changed.notify_all()

    def _ending_anew(self) -> Exception:
        """Each caller needs its own, as raising one adds to its traceback."""
        return Error(self._ending.code, str(self._ending)) if isinstance(self._ending, Error) else Stopped(str(self._ending))

    def _problem_is(self, *codes: str) -> bool:
        return self._problem is not None and self._problem.code in codes

    def _await(self, done: Callable[[], bool], timeout: float | None) -> None:
        """The lock must be held."""
        if not self._changed.wait_for(lambda: done() or self._closed.is_set(), timeout):
            raise TimeoutError(f"not saved yet: {self._problem or 'the agent has not answered'}")
        if not done():
            raise self._ending_anew()

    def _note(self, problem: Error | None) -> None:
        """Logs first, since a caller that the problem wakes may end the process."""
        if problem is not None and not self._problem_is(problem.code):
            _log.warning("usage cannot be saved, and stays queued: %s", problem)
        with self._changed:
            self._problem = problem
            self._changed.notify_all()

    def _keep_on(self, work: Callable[[], None]) -> None:
        """Runs a thread's work. If that fails in a way that nothing foresaw, the tracker stops, so that every call tells the daemon."""
        try:
            work()
        except BaseException as failure:
            _log.exception("this tracker has stopped for good")
            self._ending = Stopped(f"the tracker has failed, and must be made again: {failure!r}")
            self._stop()

    def _ask(self) -> None:
        """Is the only caller of alive. The sender cannot be, since a caller of record may hold alive's lock and wait for it."""
        offset = time.time() - time.monotonic()
        while self._ask_those_due() or not self._closed.wait(_TICK):
            offset, before = time.time() - time.monotonic(), offset
            if offset - before > _CLOCK_JUMP:
                with self._changed:
                    self._outbox.ask_all()

    def _ask_those_due(self) -> bool:
        """Returns whether more may be due."""
        with self._changed:
            self._clocks.look()
            if self._draining or self._closed.is_set():
                return False
            names = self._outbox.take_due(time.monotonic(), _MAX_ITEMS)
        more = len(names) == _MAX_ITEMS
        while names and not self._closed.is_set():
            names = self._ask_some(names)
        return more

    def _ask_some(self, due: list[Name]) -> list[Name]:
        """Asks for up to _ANSWERS_WAIT, and returns the sandboxes that are left."""
        with self._changed:
            self._clocks.look()
            at, uptime = self._clocks.read()
            asked, names = self._outbox.begin_round(at, due)
            asked.uptime = uptime
        answers, left, until = [], iter(names), time.monotonic() + _ANSWERS_WAIT
        for name in left:
            if (alive := self._is_alive(name)) is not None:
                answers.append((name, alive))
            if time.monotonic() >= until:
                break
        if answers:
            asked.answered, asked.answered_uptime = self._clocks.read()
            with self._changed:
                self._outbox.end_round(asked, answers)
                self._changed.notify_all()
        return list(left)

    def _is_alive(self, name: Name) -> bool | None:
        """None is no answer."""
        if self._alive is None:
            with self._changed:
                return self._outbox.may_run(name) or None
        try:
            return bool(self._alive(name))
        except BaseException:  # asyncio.CancelledError too, or no sandbox would be renewed again
            _log.exception("cannot tell whether %s is alive", name)
            return None

    def _send(self) -> None:
        """Makes one request at a time."""
        while not self._closed.is_set():
            try:
                if self._started:
                    self._post_what_waits()
                else:
                    self._start()
            except Error as failure:
                self._recover_from(failure)
            else:
                self._note(None)

    def _recover_from(self, failure: Error) -> None:
        if failure.code == "fenced":
            _log.error("this tracker has stopped for good: %s", failure)
            self._ending = failure
            self._stop()
        elif failure.code == "not_found" and self._started:  # the agent has restarted
            self._started = False
        elif not self._closed.is_set():
            self._note(failure)
            self._closed.wait(RETRY_PAUSE)

    def _start(self) -> None:
        """Gives the history and then the running sandboxes, in parts. It asks for no renews, as those follow with the times of their answers."""
        with self._changed:
            history, running = self._outbox.history(), self._outbox.running()
        if self._agent_boot_id is None and any("uptime" in entry.json for entry in history):
            self._put([], [], 1, more=True)  # only to learn that id
        parts: list[tuple[list[Entry], list[Name]]] = [(entries, []) for entries in _batches(history, lambda entry: entry.json)]
        parts += [([], names) for names in _batches(running, name_json)]
        stopped: set[Name] = set()
        for number, (entries, names) in enumerate(parts or [([], [])], 1):
            stopped -= {*names, *(entry.name for entry in entries)}
            stopped |= self._put(entries, names, number, more=number < len(parts))
        with self._changed:
            self._outbox.started(stopped)
            self._started = self._resumes = True
            self._changed.notify_all()

    def _as_sent(self, entry: Entry) -> dict[str, Any]:
        """An uptime of another kernel, as in a virtual machine, dates nothing."""
        sent, uptime = dict(entry.json), entry.json.get("uptime")
        if uptime and uptime["boot_id"] != self._agent_boot_id and (entry.dated_here or self._clocks.boot_id != self._agent_boot_id):
            sent = {key: value for key, value in sent.items() if key not in ("uptime", "uptime_deduced")}
        may_be_too_old = 1000 * (datetime.now(UTC) - entry.at).total_seconds() > self._max_late_ms / 2
        if entry.queued and may_be_too_old and (waited := time.monotonic() - entry.recorded) > _LONG_WAIT:
            sent["waited_ms"] = round(1000 * waited)
        return sent

    def _put(self, entries: list[Entry], running: list[Name], part: int, more: bool) -> set[Name]:
        body = {"history": [self._as_sent(entry) for entry in entries], "running": [name_json(name) for name in running], "resume": self._resumes}
        try:
            reply = self._call("PUT", "", body | {"lease_ms": self._lease // timedelta(milliseconds=1), "part": part, "more": more, "renew": False}, entries)
        except Error as failure:
            if failure.code == "not_found" and self._started:
                raise
            raise self._failed_put(failure, entries, part) from failure
        self._agent_boot_id, self._max_late_ms = reply.get("boot_id", ""), reply["max_late_ms"]
        for entry in entries:
            entry.replayed = time.monotonic()
        return _stopped(reply)

    def _failed_put(self, failure: Error, entries: list[Entry], part: int) -> Error:
        """Prepares the next try, and returns the error to report."""
        if failure.code == "not_found" and part == 1 or failure.code == "invalid" and 'unknown field "running"' in str(failure):
            return Error(failure.code, "the agent is of an earlier release than this client: upgrade the agent first")
        if failure.changes and self._outbox.is_unsaved_history(refused := entries[failure.changes[0] - 1]):
            return _bad_history(refused.json["step"], refused.name, refused.at, failure)
        # The next try leaves out a change that is refused, or the takes that may not fit. Those in the queue are posted later.
        if failure.changes:
            left_out = _refused(entries, failure)
        else:
            left_out = [entry for entry in entries if failure.code == "too_large" and entry.takes and entry.queued]
        for entry in left_out:
            entry.in_history = False
        if left_out or failure.code == "not_found":
            return Error("unavailable", f"the history must be given again: {failure}")
        return Error(failure.code, str(failure))

    def _post_what_waits(self) -> None:
        """Sends the changes first, since the oldest answers may follow some of them."""
        with self._changed:
            self._changed.wait_for(lambda: self._outbox.queue or self._outbox.rounds or self._closed.is_set())
            waiting, asked = self._outbox.ready(), next(iter(self._outbox.rounds.values()), None)
        for_history = [entry for entry in waiting if entry.in_history]
        if any(time.monotonic() - max(entry.recorded, entry.replayed) > _LONG_WAIT for entry in for_history):
            for entries in _batches(for_history, lambda entry: entry.json):
                self._put(entries, [], 2, more=False)  # an agent that has restarted takes no second part
        for entries in _batches(waiting, lambda entry: entry.json):
            self._post_changes(entries)
        if asked:
            self._post_answers(asked)

    def _call(self, method: str, path: str, body: dict[str, Any], entries: Iterable[Entry] = ()) -> dict[str, Any]:
        """entries are the changes that the body has."""
        if self._closed.is_set():
            raise Error("closed", "the tracker is closed")
        body = body | ({"seq": next(self._seq)} if path else {})
        unnamed = [number for number, entry in enumerate(entries, 1) if entry.unnamed]
        return self._agent.tracker_call(method, self._token + path + self._query, body, self._line, unnamed)

    def _post_changes(self, entries: list[Entry]) -> None:
        """After a refusal the others are sent again, which is harmless if the agent has saved them."""
        while entries := [entry for entry in entries if entry.queued]:
            reply = self._offer(entries)
            if isinstance(reply, Error):
                for number in reply.changes[1:]:  # an error gives only the first one's reason
                    self._offer([entries[number - 1]])
                continue
            for number in reply.get("outdated", ()):
                entries[number - 1].outdated = True
            self._settle(entries, _stopped(reply))

    def _offer(self, entries: list[Entry]) -> dict[str, Any] | Error:
        """Returns the reply or the refusal. Only the first change that is refused leaves the queue."""
        try:
            return self._call("POST", "/changes", {"changes": [self._as_sent(entry) for entry in entries]}, entries)
        except Error as failure:
            if not failure.changes:
                raise
            refused = _refused(entries, failure)
            refused[0].refusal = failure
            self._settle(refused, set())
            return failure

    def _settle(self, entries: list[Entry], stopped: set[Name]) -> None:
        with self._changed:
            self._outbox.settle(entries, stopped, time.monotonic())
            self._changed.notify_all()

    def _dated(self, at: datetime, uptime: Uptime | None) -> dict[str, Any]:
        """With no uptime, an answer from the agent's absence would be marked as guessed."""
        return {"time": at.isoformat()} | ({"uptime": uptime._asdict()} if uptime and uptime.boot_id == self._agent_boot_id else {})

    def _post_answers(self, asked: Round) -> None:
        with self._changed:
            answers = list(asked.answers.items())
        stopped: set[Name] = set()
        alive, missing = ([name_json(name) for name, answer in answers if answer == wanted] for wanted in (True, False))
        bodies = [self._dated(asked.time, asked.uptime) | {"alive": some, "missing": []} for some in _batches(alive, dict)]
        bodies += [self._dated(asked.answered, asked.answered_uptime) | {"alive": [], "missing": some} for some in _batches(missing, dict)]
        for body in bodies:
            try:
                stopped |= _stopped(self._call("POST", "/alive", body))
            except Error as failure:
                if failure.code not in ("invalid", "too_large"):
                    raise
                _log.warning("the agent refused the renews of %s: %s", asked.time, failure)
        with self._changed:
            self._outbox.rounds.pop(asked.number, None)
            self._outbox.forget(stopped)


def _checked(history: Iterable[Change]) -> Iterable[Change]:
    for change in history:
        try:
            change.check(in_history=True)
        except Error as refusal:
            raise _bad_history(change.step, change.name, change.at, refusal) from None
        yield change


def _bad_history(step: str, name: Name, at: datetime, refusal: Error) -> Error:
    remedy = "mend it, or leave it out if record refused it"
    return Error(refusal.code, f"the history's {step} of {name!r} at {at.isoformat()} is refused ({remedy}): {refusal}")


def _stopped(reply: dict[str, Any]) -> set[Name]:
    """Returns the sandboxes of a request that do not run."""
    return {Name(name["tenant"], name["sandbox"]) for name in reply.get("stopped", ())}


def _refused(entries: list[Entry], refusal: Error) -> list[Entry]:
    """Returns the first change that a refusal names, which is the one that its code and message are about."""
    entry = entries[refusal.changes[0] - 1]
    _log.warning("a change of %r is refused: %s", entry.name, refusal)
    return [entry]


def _batches(items: list[_Item], content: Callable[[_Item], object]) -> Iterator[list[_Item]]:
    """Splits items into lists that each fit in one request."""
    batch: list[_Item] = []
    size = 0
    for item in items:
        batch.append(item)
        size += len(json.dumps(content(item)))
        if len(batch) == _MAX_ITEMS or size >= _MAX_BYTES:
            yield batch
            batch, size = [], 0
    if batch:
        yield batch
