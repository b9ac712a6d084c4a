"""Turns changes and the passing of time into events, as host/lifecycle.go does. It reads no clock and does no I/O.

Two rules keep its bills right:

- Time is counted by the steady clock. Every time here is microseconds by that one, unless it is an event's.
- A sandbox's state moves only with the journal's answers. So a change that the journal already has, or refuses,
  begins nothing, and an event that was not saved can be planned again.
"""

import collections
import functools
import itertools
import math
from collections.abc import Iterable

from .change import Change, Size
from .events import Listing, Name, Saved, from_micros, micros
from .order import in_order
from .renews import Renewer
from .repeats import Repeats, Task, other_amounts
from .state import Planned, Stride, TakeUp, Tracked
from .takeup import Past
from .timeline import CLOCK_SLACK, SECOND, Timeline
from .transport import Error

_MAX_PROMPT = 5 * SECOND  # how far from the present a change may be dated, and be taken at its word though it was moved


def _not_running(change: Change) -> Error:
    return Error("invalid", f"sandbox {change.name.sandbox!r} is not running, so it cannot have a {change.step}")


class Lifecycles:
    """It starts by queueing what brings the journal's list, which was asked for after that time, into line with the history."""

    def __init__(self, lease: int, clock: Timeline, listing: Listing, asked: int, history: Iterable[Change]) -> None:
        self.clock = clock
        self.unsure: list[Tracked] = []  # those that wait for the journal's list
        self._lease = lease
        self._renewer = Renewer(lease, clock)
        self._past = Past(self._renewer, listing, asked)
        self._given = Repeats()
        self._sandboxes: dict[Name, Tracked] = {}
        self._ready: collections.deque[Tracked] = collections.deque()  # those that may have something to save, in turn

        for listed in listing["sandboxes"]:
            self._past.take_listed(self._turn(Name(listed["tenant"], listed["sandbox"])), listed)
        for change in history:
            sandbox = self._turn(change.name)
            if not sandbox.take_up:
                sandbox.take_up = TakeUp(outage=self._past.outage)
            sandbox.tasks.append(Task(change, replayed=True))
        for sandbox in self._ready:  # by sandbox, so that each still remembers its own changes
            sandbox.tasks = collections.deque(in_order(sandbox.tasks))
            if sandbox.run and sandbox.take_up and sandbox.tasks:  # the history may begin within the listed run
                sandbox.take_up.runs = not sandbox.tasks[0].change.takes
            for task in sandbox.tasks:
                self._given.identify(task)  # one that it objects to is sent as a repeat
            earliest = math.inf
            for task in reversed(sandbox.tasks):
                task.earliest = int(min(earliest, task.at))
                earliest = earliest if task.repeat else task.earliest

    @property
    def idle(self) -> bool:
        return not self._ready and not self.unsure

    def _turn(self, name: Name) -> Tracked:
        """Gives a sandbox a turn to save what it has."""
        sandbox = self._sandboxes.get(name) or self._sandboxes.setdefault(name, Tracked(name))
        if not sandbox.ready:
            sandbox.ready = True
            self._ready.append(sandbox)
        return sandbox

    def record(self, change: Change) -> Task:
        """Queues a change that has passed its check, or raises Error."""
        task, sandbox = Task(change), self._sandboxes.get(change.name)
        if conflict := self._given.identify(task):
            raise conflict
        if task.needs_run and not (sandbox and (sandbox.run or sandbox.tasks)):
            self._given.forget(task.id)
            raise _not_running(change)
        self._turn(change.name).tasks.append(task)
        return task

    def due(self) -> list[Name]:
        """The sandboxes that are to be renewed if they are alive."""
        now, names = self.clock.now, []
        for name, sandbox in self._sandboxes.items():
            run = sandbox.run
            if not run or now < run.last + run.step or sandbox.tasks or sandbox.take_up or sandbox.unsure or run.dead and run.back:
                continue
            if run.seen < run.last + run.step or now >= run.seen + run.step:  # or else that renew waits for the journal
                names.append(name)
        return names

    def heard(self, name: Name, asked: int, alive: bool) -> None:
        """Takes an answer of alive, which was asked after that time."""
        run = self._sandboxes[name].run if name in self._sandboxes else None
        if not run or asked < run.began:
            return
        if not alive:
            if not run.dead:
                run.dead, run.back, run.lapse = asked, 0, max(run.seen, run.last)
            return
        if run.dead:
            run.back = asked
        else:
            run.seen = asked
        self._turn(name)

    def plan(self, limit: int) -> list[Planned]:
        """Up to limit events to save next. Nothing comes of them until their done is called, in order."""
        steps: list[Planned] = []
        kept = []
        while self._ready and len(steps) < limit:
            sandbox = self._ready.popleft()
            if planned := self._next(sandbox, limit - len(steps)):
                steps += planned
                kept.append(sandbox)
                continue
            sandbox.ready = False
            if not sandbox.run and not sandbox.unsure:
                del self._sandboxes[sandbox.name]
        self._ready.extendleft(reversed(kept))
        return steps

    def _next(self, sandbox: Tracked, limit: int) -> list[Planned]:
        """The first thing that a sandbox has to save."""
        if sandbox.unsure:
            return []
        if repairs := self._renewer.repairs(sandbox, limit):
            return repairs
        run, up = sandbox.run, sandbox.take_up
        while sandbox.tasks and sandbox.tasks[0].needs_run and not run and not (up and up.runs):
            self._finish(sandbox, _not_running(sandbox.tasks[0].change))
        if sandbox.tasks:
            return self._lead_up(sandbox, sandbox.tasks[0], limit) or self._changes(sandbox, limit)
        if up:
            return self._past.end(sandbox, up, limit)
        if not run:
            return []
        renews = self._renewer.renews(sandbox, run, run.seen, limit)
        if renews or not (run.dead and run.back):
            return renews
        return [self._renewer.renew(sandbox, run, run.back)]  # with none for the time in which it was not alive

    def _locate(self, sandbox: Tracked, given: int) -> tuple[int, int]:
        run, now = sandbox.run, self.clock.now
        at, dated = self.clock.locate(given, run.changed if run else 0)
        if run and not run.changed <= at <= now and run.changed <= at + run.shift <= now:
            at += run.shift
        return at, dated

    def _lead_up(self, sandbox: Tracked, task: Task, limit: int) -> list[Planned]:
        """What must be saved before a change."""
        if task.repeat:
            return []
        at = min(self._locate(sandbox, task.earliest)[0], self.clock.now)
        if sandbox.take_up and (steps := self._past.close_gap(sandbox, sandbox.take_up, task, at, limit)):
            return steps
        if not (run := sandbox.run):
            return []
        again = task.change.takes and 0 < run.lapse < at and (run.dead or at <= run.back + self._lease)
        if again or task.change.step == "start" and not task.replayed:  # the name is used again, and nobody said when it stopped
            at = min(at, run.seen)
        elif task.needs_run:  # an append that failed may have saved those, and they may need repair
            at = max(at, run.seen)
        renews = self._renewer.renews(sandbox, run, min(at, run.dead or at), limit)
        return renews if renews or not again else [self._renewer.gone(sandbox, run.lapse)]

    def _is_known_past(self, sandbox: Tracked, task: Task) -> bool:
        """Whether a meter of the history needs nothing saved before it, as things stand."""
        up = sandbox.take_up
        if task.change.step != "meter" or task.repeat or not task.replayed or not up or up.restored:
            return False
        return self._locate(sandbox, task.earliest)[0] <= sandbox.run.last if sandbox.run else up.recalled

    def _changes(self, sandbox: Tracked, limit: int) -> list[Planned]:
        """A sandbox's first change, and any meters after it that do not depend on the answer."""
        meters = itertools.takewhile(functools.partial(self._is_known_past, sandbox), itertools.islice(sandbox.tasks, limit))
        return [self._change(sandbox, task) for task in list(meters) or [sandbox.tasks[0]]]

    def _change(self, sandbox: Tracked, task: Task) -> Planned:
        at, dated = self._locate(sandbox, task.at)
        size = task.change.size if task.change.sizes else sandbox.take_up.size if sandbox.take_up and task.replayed else sandbox.size
        event = task.change.event(size, task.lease or self._lease)
        event["id"], event["time"] = task.id, from_micros(dated).isoformat()
        return Planned(event, functools.partial(self._answered, sandbox, task, at, dated != task.at), task)

    def _answered(self, sandbox: Tracked, task: Task, at: int, redated: bool, answer: Saved | Error) -> None:
        """Takes the journal's answer to a sandbox's first change, which happened at that time."""
        if isinstance(answer, Error) and answer.code == "id_conflict":  # the same change under another lease, or another change
            if task.repeat or task.replayed or task.exact or not task.change.meters or redated:
                answer, task.tried = Saved(duplicate=True), task.tried and redated
            elif not task.lease and self._past.lease not in (0, self._lease):
                task.lease = self._past.lease
                return
            else:
                self._finish(sandbox, other_amounts(task.change))
                return
        saved, refusal = (Saved(), answer) if isinstance(answer, Error) else (answer, None)
        maybe = saved.duplicate and self._may_be_own(sandbox, task, at, saved)
        if maybe or (task.unheeded if refusal else not saved.duplicate):
            self._apply(sandbox, task, at)
            late = saved.moved and abs(self.clock.now - at) > _MAX_PROMPT
            doubtful = maybe and (task.change.takes or task.replayed)
            if sandbox.run and not sandbox.unsure and (late or doubtful):
                sandbox.unsure, sandbox.run.doubtful = True, doubtful
                self.unsure.append(sandbox)
        elif sandbox.take_up and task.replayed and not task.repeat:
            self._past.recall(sandbox, sandbox.take_up, task, at, answer)
        self._finish(sandbox, refusal)

    def _may_be_own(self, sandbox: Tracked, task: Task, at: int, saved: Saved) -> bool:
        """Whether a duplicate may have been saved by this tracker, in an append that failed."""
        if not task.tried or task.repeat:
            return False
        if not sandbox.run:
            return True
        if task.replayed and sandbox.take_up and sandbox.take_up.listed:
            return min(at, saved.time - self.clock.spans[0].shown) > sandbox.run.changed
        return at >= sandbox.run.changed

    def _finish(self, sandbox: Tracked, refusal: Error | None) -> None:
        task = sandbox.tasks.popleft()
        if refusal and not task.repeat:
            self._given.forget(task.id)
        task.finished, task.refusal = True, refusal

    def _apply(self, sandbox: Tracked, task: Task, at: int) -> None:
        """Takes a change that is news to the journal."""
        change = task.change
        if at > self.clock.now + _MAX_PROMPT:  # the journal does not let it keep such a time
            at = self.clock.now
        if change.sizes and change.size != sandbox.size:
            sandbox.size, sandbox.stale = Size(*change.size), at
        if sandbox.take_up and not self._past.apply(sandbox, sandbox.take_up, task, at):
            return
        if change.stops:
            sandbox.run = None
            return
        run = sandbox.run = sandbox.run or self._renewer.new_run(at)
        run.changed, run.shift = at, 0
        self._renewer.extend(sandbox, run, at)
        if not run.dead or change.takes and at >= run.lapse:
            run.dead = run.lapse = 0
        else:
            run.lapse = max(run.lapse, at)

    def relist(self, listing: Listing, asked: int) -> None:
        """Takes the journal's list, which was asked for after that time. It has the true time of a change that the
        journal corrected, and shows whether a take that it had already is still in force."""
        offset = self.clock.journal_offset(micros(listing["time"]) if "time" in listing else 0, asked)
        times = {Name(listed["tenant"], listed["sandbox"]): listed["time"] for listed in listing["sandboxes"]}
        for sandbox in self.unsure:
            sandbox.unsure = False
            self._turn(sandbox.name)
            if not (run := sandbox.run):
                continue
            if sandbox.name not in times:
                if run.doubtful and not listing.get("incomplete"):
                    sandbox.run = None
            elif abs((last := micros(times[sandbox.name]) - offset) - run.last) > CLOCK_SLACK:
                run.shift, run.last, run.changed = last - run.last, last, last
                sandbox.sized, sandbox.stale = [Stride(last, last)], 0
        self.unsure = []


def answer(steps: list[Planned], results: list[Saved] | Error) -> None:
    """Takes the results of steps that were saved, or the refusal of one."""
    for i, step in enumerate(steps):
        step.done(results if isinstance(results, Error) else results[i])


def failed(steps: list[Planned]) -> None:
    """Takes steps that may or may not have been saved."""
    for step in steps:
        if step.task:
            step.task.tried = True
