"""What a Tracker has yet to tell the agent, and what it must tell again after the agent's restart. No I/O and no locks."""

import itertools
from collections import OrderedDict, deque
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from datetime import datetime
from typing import Any

from .change import Change, Uptime
from .events import Name
from .schedule import Schedule
from .transport import Error

_MAX_STOPS = 1 << 15  # how many stopped sandboxes keep the time of their last change
_FIRST_ROUND = 1  # whose answers are the daemon's list of running sandboxes


class Entry:
    """A change on its way to the agent."""

    def __init__(self, change: Change, queued: bool) -> None:
        self.name = Name(*change.name)
        self.json, self.at, self.id = change.as_json(), change.at, change.id
        self.takes, self.stops, self.only_meters = change.takes, change.stops, change.step == "meter"
        self.queued = queued  # the agent has yet to answer for it
        self.in_history = True
        self.recorded = 0.0  # by the monotonic clock
        self.replayed = 0.0  # likewise, when a history last had it
        self.waits_for = 0  # the round whose answers must be sent first
        self.dated_here = False  # it was dated while this process ran, and so not in an earlier boot
        self.unnamed = False  # it is a stop that is dated after the daemon's list, of a sandbox that was unnamed
        self.outdated = False  # the agent has said that it is an old change, given again
        self.refusal: Error | None = None

    def repeats(self, other: "Entry") -> bool:
        """A history may have rounded the time of a change that has an id."""
        return self.id == other.id and (bool(self.id) or (self.at, self.json["step"]) == (other.at, other.json["step"]))


@dataclass
class Round:
    """The answers of alive for the sandboxes that were asked about together."""

    number: int
    time: datetime  # before alive was asked, so that no renew is dated after a death
    answered: datetime  # after that, so that no missing note is dated before a stop
    answers: dict[Name, bool] = field(default_factory=dict)
    uptime: Uptime | None = None  # read together with time
    answered_uptime: Uptime | None = None


@dataclass
class _Latest:
    """The time of a sandbox's last change that was in order, and the ids of its changes of that time."""

    at: datetime
    ids: set[str] = field(default_factory=set)

    def is_followed_by(self, entry: Entry) -> bool:
        return entry.at > self.at or entry.at == self.at and entry.id not in self.ids


@dataclass
class _Sandbox:
    """A sandbox that the agent may take to be running."""

    kept: list[Entry] = field(default_factory=list)  # its confirmed takes, resizes and stops
    passed: list[Entry] = field(default_factory=list)  # outdated ones that may only have been sent twice; see _keep
    queued: int = 0  # how many more of them are in the queue
    changed_after: int = 0  # the last round that began before its last change
    last: Round | None = None  # the round of its last answer
    alive: bool = True  # that answer
    turned: int = 0  # the last round whose answer differed from the one before
    waits_for: int = 0  # as for its last change
    runs: bool = False  # by the daemon's list, and by the confirmed changes since. A no is only a doubt.
    unnamed: bool = False  # the history has it, the daemon's list left it out, and no take, resize or yes has shown that it has run since
    latest: _Latest | None = None

    def advance_to(self, entry: Entry) -> None:
        if not self.latest or self.latest.at != entry.at:
            self.latest = _Latest(entry.at)
        if entry.id:
            self.latest.ids.add(entry.id)


class Outbox:
    """The agent decides which sandboxes run. Each reply names those that do not, and only then are they forgotten here."""

    def __init__(
        self, period: float, history: Iterable[Change], running: Iterable[Name], now: float, began: datetime, uptime: Uptime | None = None,
        jitter: Callable[[], float] = lambda: 0,
    ) -> None:
        """now is by the monotonic clock, and began by the wall clock, which was read together with uptime. jitter is as in Schedule."""
        self.queue: deque[Entry] = deque()
        self.rounds: OrderedDict[int, Round] = OrderedDict()  # with answers to send, oldest first
        self._period = period
        self._began = began  # the history had every change before this time that was not saved
        self._began_uptime = uptime
        self._sandboxes: dict[Name, _Sandbox] = {}
        self._due = Schedule(period, jitter)
        self._stops: OrderedDict[Name, _Latest] = OrderedDict()  # these tell a take that is given again
        self._first_history = [Entry(change, queued=False) for change in history]  # until the agent has saved it
        self._round_number = _FIRST_ROUND
        for entry in self._first_history:
            if not entry.only_meters:
                sandbox = self._sandbox(entry.name)
                sandbox.advance_to(entry)
                sandbox.unnamed = True
        first = Round(_FIRST_ROUND, began, began, dict.fromkeys(running, True), uptime)
        for name in first.answers:
            sandbox = self._sandbox(name)
            sandbox.runs, sandbox.unnamed, sandbox.last, sandbox.turned = True, False, first, first.number
            self._due.add(name, now)
        if first.answers:
            self.rounds[first.number] = first

    @property
    def owes_first_renews(self) -> bool:
        """Whether the agent has yet to renew the sandboxes of the daemon's list."""
        return _FIRST_ROUND in self.rounds

    def record(self, change: Change, now: float, time: datetime) -> Entry:
        """now is by the monotonic clock, and time by the wall clock."""
        entry = Entry(change, queued=True)
        entry.recorded, entry.dated_here = now, self._began <= entry.at <= time
        self.queue.append(entry)
        if entry.only_meters:
            return entry
        sandbox = self._sandbox(entry.name)
        # In a history, an old change that is given again would pass for the latest. So such a change waits to be posted.
        latest = sandbox.latest or _Latest(self._began)
        clock_stepped_back = time < latest.at
        repeats = sandbox.unnamed and any(entry.repeats(kept) for kept in sandbox.kept)
        entry.in_history = not repeats and (latest.is_followed_by(entry) or clock_stepped_back)
        follows_list = not repeats and self._follows_list(change, entry)
        if entry.stops:
            entry.unnamed = sandbox.unnamed and follows_list
        elif follows_list or entry.takes and entry.in_history:  # a take may have raced the list
            sandbox.unnamed = False
        if entry.in_history:
            sandbox.advance_to(entry)
        self._follow_answers(sandbox, entry)
        sandbox.queued += 1
        sandbox.changed_after = self._round_number
        if entry.stops:
            self._due.remove(entry.name)
        elif (time - entry.at).total_seconds() > self._period:  # a renew is due already
            self._due.hurry(entry.name)
        else:
            self._due.add(entry.name, now)
        return entry

    def _follows_list(self, change: Change, entry: Entry) -> bool:
        """Whether a change happened after the daemon gave its list. Uptimes tell that even if the wall clock has stepped."""
        if change.uptime and self._began_uptime and change.uptime[0] == self._began_uptime[0]:
            return change.uptime[1] > self._began_uptime[1]
        return entry.dated_here if entry.stops else entry.at >= self._began

    def _follow_answers(self, sandbox: _Sandbox, entry: Entry) -> None:
        """Makes a change wait for its sandbox's unsent answers, unless all that they say is that the sandbox ran until the change."""
        last = sandbox.last
        if last and last.number in self.rounds and last.number > sandbox.changed_after:
            only_yes = sandbox.alive and sandbox.turned not in self.rounds
            if only_yes and entry.in_history and (entry.stops or not entry.takes and entry.at >= last.time):
                self._drop_answer(last, entry.name)
            else:
                sandbox.waits_for = last.number
        entry.waits_for = sandbox.waits_for

    def _drop_answer(self, asked: Round, name: Name) -> None:
        del asked.answers[name]
        if not asked.answers:
            del self.rounds[asked.number]

    def ready(self) -> list[Entry]:
        """The queued changes that wait for no answers. They go before the oldest round."""
        return [entry for entry in self.queue if entry.waits_for not in self.rounds]

    def settle(self, entries: list[Entry], stopped: Iterable[Name], now: float) -> None:
        """Takes changes off the queue once the agent has saved them, or has refused them."""
        stopped = set(stopped)
        for entry in entries:
            self.queue.remove(entry)
            if not entry.only_meters:
                sandbox = self._sandboxes[entry.name]
                sandbox.queued -= 1
                if not entry.refusal:
                    _keep(sandbox, entry, entry.name in stopped)
                if not sandbox.queued:
                    sandbox.passed = []
                    self._due.add(entry.name, now)
            entry.queued, entry.in_history = False, True
        self.forget(stopped)

    def forget(self, stopped: Iterable[Name]) -> None:
        for name in stopped:
            sandbox = self._sandboxes.get(name)
            if not sandbox or sandbox.queued:
                continue
            del self._sandboxes[name]
            self._due.remove(name)
            if sandbox.latest:
                self._stops[name] = sandbox.latest
            if len(self._stops) > _MAX_STOPS:
                self._stops.popitem(last=False)

    def _sandbox(self, name: Name) -> _Sandbox:
        if name not in self._sandboxes:
            self._sandboxes[name] = _Sandbox(latest=self._stops.pop(name, None))
        return self._sandboxes[name]

    def history(self) -> list[Entry]:
        """What starts the agent's tracker: each running sandbox's confirmed changes, and then the unconfirmed ones that are ready.

        A stop with no take before it is left out. If a fast clock dated it, the agent would put it after the next take.
        """
        kept = (entry for sandbox in self._sandboxes.values() for entry in itertools.dropwhile(lambda first: first.stops, sandbox.kept))
        return [entry for entry in (*self._first_history, *kept, *self.ready()) if entry.in_history]

    def is_unsaved_history(self, entry: Entry) -> bool:
        """Whether a change is of the history that the daemon gave, and the agent has yet to save that."""
        return entry in self._first_history

    def running(self) -> list[Name]:
        """The names that go with the history: those that run once its queued changes have happened."""
        runs = {name: sandbox.runs for name, sandbox in self._sandboxes.items()}
        runs.update((entry.name, entry.takes) for entry in self.ready() if entry.in_history and (entry.takes or entry.stops))
        return [name for name in runs if runs[name]]

    def may_run(self, name: Name) -> bool:
        """Whether the daemon has said that the sandbox runs, in its list or by a change since."""
        sandbox = self._sandboxes.get(name)
        return sandbox is not None and (sandbox.runs or sandbox.queued > 0 and not sandbox.unnamed)

    def started(self, stopped: Iterable[Name]) -> None:
        """Takes the agent's reply to the history. Every sandbox is then due, unless the daemon's list is about to renew it."""
        for entry in self._first_history:
            if not entry.only_meters:
                self._sandbox(entry.name).kept.append(entry)
                if entry.name not in self._due:
                    self._due.hurry(entry.name)
        self._first_history = []
        self.forget(stopped)
        if not self.owes_first_renews:
            self.ask_all()

    def ask_all(self) -> None:
        self._due.hurry_all()

    def take_due(self, now: float, limit: int) -> list[Name]:
        """Returns the sandboxes that alive should be asked about now."""
        return self._due.take(now, limit)

    def begin_round(self, time: datetime, due: list[Name]) -> tuple[Round, list[Name]]:
        """Also returns those of the due sandboxes that have not stopped since they were taken."""
        self._round_number += 1
        return Round(self._round_number, time, time), [name for name in due if name in self._due]

    def end_round(self, asked: Round, answers: Iterable[tuple[Name, bool]]) -> None:
        """Of a row of equal answers, only the last yes waits, and the first answer if it differs from the one before.
        So nothing grows while the agent is away."""
        for name, alive in answers:
            sandbox = self._sandboxes.get(name)
            if not sandbox or sandbox.changed_after >= asked.number:
                continue
            last, sandbox.unnamed = sandbox.last, sandbox.unnamed and not alive
            if alive and not sandbox.runs and sandbox.kept and not sandbox.kept[-1].stops:  # the daemon's list left it out
                sandbox.runs, sandbox.turned = True, asked.number  # so no stop takes the place of this yes
            if last and last.number in self.rounds and last.number > sandbox.changed_after and sandbox.alive == alive:
                if not alive:
                    continue
                if last.number != sandbox.turned:
                    self._drop_answer(last, name)
            if alive != sandbox.alive:
                sandbox.turned = asked.number
            sandbox.last, sandbox.alive, asked.answers[name] = asked, alive, alive
        if asked.answers:
            self.rounds[asked.number] = asked


def _keep(sandbox: _Sandbox, entry: Entry, is_stopped: bool) -> None:
    """A new change that is sent twice is outdated by the take or stop behind it in the queue. It is kept once that change is."""
    if entry.outdated:
        sandbox.passed += [entry] if entry.in_history else []
        return
    sandbox.kept += [*sandbox.passed, entry] if entry.takes or entry.stops else [entry]
    sandbox.passed = []
    if not entry.stops or entry.in_history or is_stopped:  # or else it is a late stop of an earlier run
        sandbox.runs = not entry.stops and not sandbox.unnamed
    if not sandbox.latest:
        sandbox.advance_to(entry)


def name_json(name: Name) -> dict[str, Any]:
    return {"tenant": name.tenant, "sandbox": name.sandbox}
