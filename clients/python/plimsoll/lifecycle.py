"""Turns changes and the passing of time into events, as host/lifecycle.go does. It reads no clock and does no I/O.

Two rules keep its bills right:

- Time is counted by the steady clock. Every time here is microseconds by that one, unless it is an event's.
- A sandbox's state moves only with the journal's answers. So a change that the journal already has, or refuses,
  begins nothing, and an event that was not saved can be planned again.
"""

import collections
import itertools
import math
import operator
from collections.abc import Iterable, Iterator, Sequence

from .change import Change, Size
from .events import Event, Found, Listing, Name, Saved, from_micros, micros
from .history import reconcile, steady, take_overtaken
from .late import is_earlier, steady_of, take_answer
from .renews import Renewer
from .repeats import Repeats, Reply, Task, not_running, other_amounts
from .state import Planned, Run, Stride, Tracked
from .takeup import Replay
from .timeline import CLOCK_SLACK, MAX_PROMPT, Timeline
from .transport import Error

_CROWD = 1000  # fewer sandboxes than the journal's list can hold, however long their names


class Lifecycles:
    """It starts by queueing the history. reconcile must come next."""

    def __init__(self, lease: int, clock: Timeline, history: Iterable[Change]) -> None:
        self.clock = clock
        self.unsure: list[Tracked] = []  # those that wait for the journal's list
        self._asking: list[Tracked] = []  # those that wait for a lookup of their first change
        self._lease = lease
        self._renewer = Renewer(lease, clock)
        self._given = Repeats()
        self._sandboxes: dict[Name, Tracked] = {}
        self._ready: collections.deque[Tracked] = collections.deque()  # those that may have something to save, in turn

        for change in history:
            self._turn(change.name).tasks.append(Task(change))
        for sandbox in self._ready:  # by sandbox, so that each still remembers its own changes
            sandbox.tasks = collections.deque(self._given.identify_history(sandbox.tasks))

    def questions(self) -> Iterator[Event]:
        """The history's events, for a lookup."""
        for sandbox in self._ready:
            size = Size()
            for task in sandbox.tasks:
                size = task.change.size if task.change.sizes else size
                yield task.event(size, self._lease)

    def reconcile(self, listing: Listing, asked: int, found: Sequence[Found] | None) -> None:
        """Takes the journal's list, which was asked for after that time, and its answers to the questions, if it can give them."""
        reconcile(self._renewer, self._ready, self._turn, listing, asked, found)

    @property
    def idle(self) -> bool:
        return not (self._ready or self.unsure or self._asking)

    def _turn(self, name: Name) -> Tracked:
        """Gives a sandbox a turn to save what it has."""
        sandbox = self._sandboxes.get(name) or self._sandboxes.setdefault(name, Tracked(name))
        if not sandbox.ready:
            sandbox.ready = True
            self._ready.append(sandbox)
        return sandbox

    def late_questions(self, limit: int) -> list[Event]:
        """An event to look up for each of the first sandboxes that wait for that."""
        return [sandbox.tasks[0].event(sandbox.size, self._lease) for sandbox in self._asking[:limit]]

    def told(self, questions: int, found: Sequence[Found], asked: int) -> None:
        """Takes the answers to so many of those, which were asked after that time. With none, the changes are taken at their word."""
        for i, sandbox in enumerate(self._asking[:questions]):
            sandbox.unsure = sandbox.tasks[0].asks = False
            self._turn(sandbox.name)
            if i < len(found):
                take_answer(self._renewer, sandbox, found[i], asked)
        del self._asking[:questions]

    def record(self, change: Change) -> Task:
        """Queues a change that has passed its check, or raises Error."""
        task, sandbox = Task(change, queued=self.clock.now), self._sandboxes.get(change.name)
        task.asks = self._renewer.past.looked_up and is_earlier(self._renewer, task.at)
        if conflict := self._given.identify(task):
            raise conflict
        if task.needs_run and not (sandbox and (sandbox.run or sandbox.tasks)):
            self._given.forget(task.id)
            raise not_running(change)
        self._turn(change.name).tasks.append(task)
        return task

    def due(self) -> list[Name]:
        """The sandboxes that are to be renewed if they are alive. It forgets those that are no longer kept."""
        now, names = self.clock.now, []
        for name in [name for name, sandbox in self._sandboxes.items() if not sandbox.busy and sandbox.kept <= now]:
            del self._sandboxes[name]
        for name, sandbox in self._sandboxes.items():
            run, turn = sandbox.run, sandbox.last_turn()
            if turn:
                last = turn.replies[-1] if turn.replies else Reply(turn.queued, True)
                is_due = turn.change.takes and (not last.alive or now >= last.at + self._lease // 3)
            else:
                is_due = run is not None and not sandbox.unsure and now >= run.next_question()
            if is_due and not sandbox.take_up:
                names.append(name)
        return names

    def heard(self, name: Name, asked: int, alive: bool) -> None:
        """Takes an answer of alive, which was asked after that time."""
        if not (sandbox := self._sandboxes.get(name)):
            return
        said, run, turn = Reply(asked if alive else self.clock.now, alive), sandbox.run, sandbox.last_turn()
        if turn and turn.change.takes and asked > turn.queued:
            _add_reply(turn.replies, said)
        elif run and asked >= run.began:
            _add_reply(run.later, said)
            run.hear()
            if alive:
                self._turn(name)

    def plan(self, limit: int) -> list[Planned]:
        """Up to limit events to save next, all dated by one clock. Nothing comes of them until their done is called, in order."""
        steps: list[Planned] = []
        kept, until = [], self._abreast()
        while self._ready and len(steps) < limit and (not steps or self._ready[0].waits <= until):
            sandbox = self._ready.popleft()
            sandbox.waits = 0
            if planned := self._next(sandbox, limit - len(steps)):
                basis = (steps or planned)[0].basis
                steps += itertools.takewhile(lambda step: step.basis == basis and (step is planned[0] or step.at <= until), planned)
                kept.append(sandbox)
                continue
            sandbox.ready = False
            if not sandbox.busy and sandbox.kept <= self.clock.now:
                del self._sandboxes[sandbox.name]
        self._ready.extendleft(reversed(kept))
        return steps

    def _abreast(self) -> float:
        """Has a crowd's events saved in the order of their times, to within a step. The next tracker can then tell from those
        that are listed how far the others had got. It sorts those that are ready, and returns how far they may now go."""
        past = self._renewer.past
        if not past.ordered and len(self._sandboxes) <= _CROWD:
            return math.inf
        for sandbox in self._ready:
            if not sandbox.waits and (planned := self._next(sandbox, 1)):
                sandbox.waits = planned[0].at
                if sandbox.run and not sandbox.sized and sandbox.run.last < self.clock.now - past.reach:
                    sandbox.waits = 1  # it must be listed before a later event can suggest that a slow clock dated it
        self._ready = collections.deque(sorted(self._ready, key=operator.attrgetter("waits")))
        first = list(itertools.islice((sandbox.waits for sandbox in self._ready if sandbox.waits), 2))
        step = min(self._lease, past.lease or self._lease) // 3
        return max(first[0] + step, first[1]) - 1 if len(first) == 2 else math.inf

    def _next(self, sandbox: Tracked, limit: int) -> list[Planned]:
        """The first thing that a sandbox has to save."""
        if sandbox.unsure:
            return []
        if sandbox.run:
            sandbox.run.hear()
        if sandbox.unvoided and (voids := self._renewer.voids(sandbox, sandbox.unvoided, limit)):
            return voids
        sandbox.unvoided = 0
        if repairs := self._renewer.repairs(sandbox, limit):
            return repairs
        if sandbox.take_up and (steps := Replay(self._renewer, sandbox, sandbox.take_up, self._finish).plan(limit)):
            return steps
        run = sandbox.run
        while sandbox.tasks and sandbox.tasks[0].needs_run and not run:
            self._finish(sandbox, not_running(sandbox.tasks[0].change))
        if sandbox.tasks and sandbox.tasks[0].asks:
            sandbox.unsure = True
            self._asking.append(sandbox)
            return []
        following = self._locate(sandbox, sandbox.tasks[0])[0] if sandbox.tasks else 0
        if run and (steps := self._renewer.cross_outage(sandbox, run, following, limit)):
            return steps
        if sandbox.tasks:
            return self._lead_up(sandbox, sandbox.tasks[0], limit) or [self._change(sandbox, sandbox.tasks[0])]
        return self._renews_heard(sandbox, run, limit) if run else []

    def _renews_heard(self, sandbox: Tracked, run: Run, limit: int) -> list[Planned]:
        """The renews that the replies of alive call for."""
        renews = self._renewer.renews(sandbox, run, run.seen, limit)
        if renews or not run.returning:
            return renews
        return [self._renewer.renew(sandbox, run, run.back)]  # with none for the time in which it was not alive

    def _locate(self, sandbox: Tracked, task: Task) -> tuple[int, int]:
        if task.located:
            return task.located, task.at
        run, now = sandbox.run, self.clock.now
        at, dated = self.clock.locate(task.at, run.changed if run else 0)
        if run and not run.changed <= at <= now and run.changed <= at + run.shift <= now:
            at += run.shift
        return at, dated

    def _lead_up(self, sandbox: Tracked, task: Task, limit: int) -> list[Planned]:
        """What must be saved before a change."""
        if task.repeat or task.known or not (run := sandbox.run):
            return []
        # The change may have to take back or repair those of an append that failed.
        if run.tried > run.last and (renews := [renew for renew in self._renews_heard(sandbox, run, limit) if renew.at <= run.tried]):
            return renews
        at = min(self._locate(sandbox, task)[0], self.clock.now)
        if run.returning and run.back <= at and (not task.change.takes or at > run.back + self._lease):  # it was the same run that came back
            return self._renews_heard(sandbox, run, limit)
        if steps := self._renewer.before_late(sandbox, task, at, limit):
            return steps
        again = task.change.takes and 0 < run.lapse < at and (run.dead or at <= run.back + self._lease)
        if again or task.change.step == "start":  # the name is used again, and nobody said when it stopped
            at = min(at, run.seen)
        renews = self._renewer.renews(sandbox, run, min(at, run.dead or at), limit)
        return renews if renews or not again else [self._renewer.gone(sandbox, run.lapse)]

    def _change(self, sandbox: Tracked, task: Task) -> Planned:
        at, dated = self._locate(sandbox, task)
        if task.aged:
            return self._renewer.old_stop(sandbox, at)._replace(done=lambda _: self._take_effect(sandbox, task, at, task.aged))
        event = task.event(sandbox.size, task.lease or self._renewer.lease_at(sandbox, at))
        event["time"] = from_micros(dated).isoformat()
        change = Planned(event, at, lambda answer: self._answered(sandbox, task, at, micros(event["time"]) != task.at, answer), task)
        return self._renewer.without_overrun(sandbox, task, change, at)

    def _answered(self, sandbox: Tracked, task: Task, at: int, redated: bool, answer: Saved | Error) -> None:
        """Takes the journal's answer to a sandbox's first change, which happened at that time."""
        self.clock.answered()
        if isinstance(answer, Error) and answer.code == "id_conflict":  # the same change under another lease, or another change
            if task.repeat or task.exact or not task.change.meters or redated:
                answer, task.tried = Saved(duplicate=True), task.tried and redated
            elif not task.lease and self._renewer.past.lease not in (0, self._lease):
                task.lease = self._renewer.past.lease
                return
            else:
                self._finish(sandbox, other_amounts(task.change))
                return
        saved, refusal = (Saved(), answer) if isinstance(answer, Error) else (answer, None)
        # It was in time when it was recorded, so it has happened, though the journal can no longer take it.
        waited = task.tried or self.clock.now - task.queued > MAX_PROMPT
        news = not task.repeat and at >= task.queued - self._renewer.past.max_late
        if refusal and refusal.code == "invalid" and news and waited:
            if task.change.stops and sandbox.run and at >= sandbox.run.changed:
                task.aged = refusal
            else:
                self._take_effect(sandbox, task, at, refusal)
            return
        # A duplicate may have been saved by this tracker, in an append that failed.
        maybe = saved.duplicate and task.tried and not task.repeat and (not sandbox.run or at >= sandbox.run.changed or 0 < sandbox.since <= at)
        if maybe or (task.unheeded and news if refusal else not saved.duplicate):
            self._renewer.apply(sandbox, task, at)
            placed = task.located and len(self.clock.eras) > 1 and at <= self.clock.eras[0].until  # the list has only where a slow clock put it
            late, doubtful = saved.moved and not placed and abs(self.clock.now - at) > MAX_PROMPT, maybe and task.change.takes
            if sandbox.run and not sandbox.unsure and (late or doubtful):
                sandbox.unsure, sandbox.run.doubtful = True, doubtful
                self.unsure.append(sandbox)
            elif not sandbox.run and late and not self._renewer.past.looked_up:  # only the list says when it was, and what overtook it
                sandbox.unsure = True
                self.unsure.append(sandbox)
        self._finish(sandbox, refusal)

    def _take_effect(self, sandbox: Tracked, task: Task, at: int, refusal: Error | None) -> None:
        """For a change that grew too old in the queue. All of it takes effect but its meters."""
        self._renewer.apply(sandbox, task, at)
        self._finish(sandbox, refusal if task.change.meters else None)

    def _finish(self, sandbox: Tracked, refusal: Error | None) -> None:
        task = sandbox.tasks.popleft()
        if refusal and not task.repeat:
            self._given.refuse(task, () if sandbox.take_up else sandbox.tasks)
        task.finished, task.refusal = True, refusal

    def relist(self, listing: Listing, asked: int) -> None:
        """Takes the journal's list, which was asked for after that time. It has the true time of a change that the
        journal corrected, and shows whether a take that it had already is still in force."""
        offset = self.clock.journal_offset(steady(listing.get("time")), asked)
        joined = len(self.clock.eras) > 1  # the times from before the boot have an era of their own
        times = {Name(listed["tenant"], listed["sandbox"]): listed for listed in listing["sandboxes"]}
        for sandbox in self.unsure:
            sandbox.unsure = False
            self._turn(sandbox.name)
            if not (run := sandbox.run):
                continue
            if sandbox.name not in times:
                if run.doubtful and not listing.get("incomplete"):
                    sandbox.run = None
                continue
            time = micros(times[sandbox.name]["time"])
            last = steady_of(self.clock, time, True) if joined and "ended" in times[sandbox.name] else time - offset
            # A full list may have dropped all that was later than the change.
            if not run.dated and min(abs(last - run.changed), abs(last - run.last)) > CLOCK_SLACK:
                run.shift, run.last, run.changed = last - run.last, last, last
                sandbox.sized, sandbox.stale = [Stride(last, last)], 0
        unsure = {sandbox.name: sandbox for sandbox in self.unsure}
        for overtaken in listing.get("overtaken", []):
            found, since = unsure.get(Name(overtaken["tenant"], overtaken["sandbox"])), steady(overtaken["since"], offset)
            if found and not overtaken.get("before_boot") and (not joined or since > self.clock.eras[0].until):
                if not found.run and not self._renewer.past.looked_up and abs(since - found.since) > CLOCK_SLACK:
                    found.since = found.turned = found.unvoided = since
                take_overtaken(self._renewer, found, overtaken, offset)
        self.unsure = []


def _add_reply(replies: list[Reply], said: Reply) -> None:
    """Keeps the first no of a row, and the first and last yes."""
    if said.alive and len(replies) > 1 and replies[-1].alive and replies[-2].alive:
        replies[-1] = said
    elif said.alive or not replies or replies[-1].alive:
        replies.append(said)


def events_of(steps: list[Planned]) -> list[Event]:
    """It begins with one event for each step."""
    return [step.event for step in steps] + [step.void for step in steps if step.void]


def answer(steps: list[Planned], results: list[Saved] | Error) -> None:
    """Takes the results of steps that were saved, or the refusal of one."""
    for i, step in enumerate(steps):
        step.done(results if isinstance(results, Error) else results[i])


def failed(steps: list[Planned]) -> None:
    """Takes steps that may or may not have been saved."""
    for step in steps:
        if step.task:
            step.task.tried = True
        elif step.renews:
            step.renews.tried = max(step.renews.tried, step.at)
