"""Brings the journal into line with a history, as host/takeup.go does. Times are microseconds of the steady clock.

The journal has most of a history already, so no time is made up from the history's times alone: renews go on
from the listed event, or from a change that is new.
"""

import functools
from collections.abc import Callable

from .events import Saved, from_micros
from .late import take_later
from .renews import MIN_LEASE, Renewer
from .repeats import Task, not_running
from .state import UNKNOWN_DOWN, Outage, Planned, Run, TakeUp, Tracked
from .timeline import MAX_PROMPT
from .transport import Error


class Replay:
    """Gives one sandbox's history to the journal. finish takes its first change off the queue."""

    def __init__(self, renewer: Renewer, sandbox: Tracked, up: TakeUp, finish: Callable[[Tracked, Error | None], None]) -> None:
        self._renewer, self._clock, self._past = renewer, renewer.clock, renewer.past
        self._sandbox, self._up, self._finish = sandbox, up, finish

    def plan(self, limit: int) -> list[Planned]:
        """What is to be saved next. With nothing, the history has ended."""
        while (steps := self._next(limit)) and self._past.behind and not steps[0].task and steps[0].event["type"] == "reap":
            steps[0].done(Saved())  # the run may have gone on after the copy was made, and this reap would take that back
        return steps

    def _next(self, limit: int) -> list[Planned]:
        sandbox, up = self._sandbox, self._up
        while sandbox.tasks:
            task, run = sandbox.tasks[0], sandbox.run
            if task.needs_run and not up.runs:  # it was refused when it was recorded
                self._finish(sandbox, not_running(task.change))
            elif (task.found.too_old and task.change.stops and not task.passed and run and task.when > run.last
                  and (not up.outage.down or up.outage.covers(task.when))):
                return [self._renewer.gone(sandbox, task.when)]  # that is never too old
            elif task.found.known or task.found.too_old:
                self._recall(task)
                self._finish(sandbox, None)
            elif task.passed:
                return [self._change(task)]
            else:
                take_later(self._clock, sandbox, task.found)
                task.found = task.found._replace(later=None)
                return self._close_gap(task, limit) or [self._change(task)]
        return self._end(limit)

    def _change(self, task: Task) -> Planned:
        event = task.event(self._up.size, self._renewer.lease_at(self._sandbox, task.when))
        step = Planned(event, task.earliest, functools.partial(self._answered, task), task)
        dated, basis = self._clock.date(task.when)
        if basis.by_journal and (task.found.time != task.at or task.redated):  # an append might read its time another way
            event["time"] = from_micros(dated).isoformat()
            step = step._replace(basis=basis)
        if task.passed or self._up.restored and not task.change.takes or self._may_be_saved(task):
            return step
        return self._renewer.without_overrun(self._sandbox, task, step, min(task.when, self._clock.now))

    def _answered(self, task: Task, answer: Saved | Error) -> None:
        if other_lease := isinstance(answer, Error) and answer.code == "id_conflict":
            answer = Saved(duplicate=True)
        if not isinstance(answer, Error) and not answer.duplicate and (self._sandbox.run or self._up.runs) and self._may_be_saved(task):
            task.is_new = True  # so what should have gone before it is saved, and it is given again
            return
        # After a lookup, a duplicate is from an append that failed, or that was under way when the last daemon died.
        if isinstance(answer, Error) or task.passed or answer.duplicate and not self._past.looked_up and not task.is_new:
            self._recall(task)
        else:
            self._apply(task, min(task.when, self._clock.now), other_lease)
        self._finish(self._sandbox, answer if isinstance(answer, Error) else None)

    def _apply(self, task: Task, at: int, other_lease: bool) -> None:
        sandbox, up = self._sandbox, self._up
        up.note(task, at)
        if up.restored and not task.change.takes:
            return
        if not sandbox.run:
            reached = max(at, sandbox.woken)  # an earlier tracker may have taken it across some outages, and its repairs will show that
            if not up.outage.covers(reached) or up.outage == self._past.outage:
                up.outage = self._past.outage_at(reached)
            self._begin_at(reached)
        up.listed = up.listed and not task.change.stops
        self._renewer.apply(sandbox, task, at)
        if other_lease and sandbox.run:
            sandbox.run.step = MIN_LEASE // 3

    def _begin_at(self, at: int) -> None:
        """Notes that a run begins which is not the listed one."""
        up = self._up
        up.listed = up.stamps = up.restored = False
        up.outage = next((outage for outage in (up.outage, self._past.outage_at(at)) if outage.covers(at)), Outage())

    def _recall(self, task: Task) -> None:
        """Takes a change that has no say in what the journal takes to be running."""
        up, at = self._up, task.when
        up.note(task, at)
        self._sandbox.since = max(self._sandbox.since, min(at, self._clock.now))
        if task.change.takes or task.change.stops:
            self._sandbox.turned = max(self._sandbox.turned, min(at, self._clock.now))
        up.since, up.saved_by = min(up.since, self._clock.now), min(max(up.saved_by, task.saved_by), self._clock.now)
        if task.change.step == "meter" and self._sandbox.lease:  # a lookup has given the times around it, so they are no guess
            return
        if up.listed and not task.change.stops:
            grid = self._sandbox.sized[0]
            if grid.step and at <= grid.last and (at > grid.first or (grid.last - at) % grid.step == 0):
                grid.first = grid.last - (grid.last - at) // grid.step * grid.step  # its renews have followed this change

    def _catch_up(self, following: int, limit: int) -> list[Planned]:
        """Brings the sandbox into line with the changes that were recalled, for what happened next. Returns any repairs."""
        sandbox, up, dropped, renewed = self._sandbox, self._up, self._past.dropped, self._past.renewed
        if not up.runs or up.restored:
            return []
        if sandbox.run:
            if sandbox.size != up.size:  # as when a crash came between a late resize and its repairs
                sandbox.size, sandbox.stale = up.size, min(up.resized, sandbox.run.last - 1)
                return self._renewer.repairs(sandbox, limit)
        elif dropped and self._is_dropped():
            last, latest = (min(dropped.last, up.outage.down), 0) if up.ended else (dropped.last, renewed)
            run = sandbox.run = self._renewer.new_run(max(up.since, last))
            run.step, sandbox.size = dropped.step, up.size
            self._begin_at(max(up.since, latest))
        elif up.outage.covers(up.since) and not up.outage.covers(following) and (up.outage.down != UNKNOWN_DOWN or up.outage.covers(up.saved_by)):
            up.restored = True  # an earlier tracker ended it, or its lease has
        elif up.too_old and up.state == "stopped" and self._past.last_event > up.since + self._renewer.lease:
            # A tracker has run since that time without knowing of it, so a slow clock gave it, and nothing says when.
            return self._restore(min(following, self._renewer.began))
        else:  # the journal is a new one, or has lost its list
            up.since = max(up.since, up.saved_by)
            if up.too_old:  # the last tracker, perhaps of the journal that this is a copy of, had renewed it that far
                up.since = max(up.since, renewed)
            sandbox.run, sandbox.size = self._renewer.new_run(up.since), up.size
            self._begin_at(up.since)
        return []

    def _is_dropped(self) -> bool:
        """Whether the journal has a run of a sandbox that it does not list. If it cannot tell, a sandbox that may not have
        been woken since an outage is taken not to have been, as that charges less."""
        up, renewed = self._up, self._past.renewed
        may_be_asleep = up.outage.covers(up.since) and renewed and not up.outage.covers(renewed)
        return up.state == "running" or not up.state and not may_be_asleep

    def _may_be_saved(self, task: Task) -> bool:
        """Whether only an append can show that a change is new. A stop that no take follows would have ended the listed run."""
        if self._past.looked_up or task.is_new:
            return False
        if not self._sandbox.run:
            return not self._up.restored
        return task.earliest <= self._sandbox.run.last and (not task.change.stops or task.retaken)

    def _close_gap(self, task: Task, limit: int) -> list[Planned]:
        """What must be saved before a new change."""
        sandbox, up, change, at = self._sandbox, self._up, task.change, task.earliest
        if self._may_be_saved(task):
            return []
        if repairs := self._catch_up(at, limit):
            return repairs
        if up.restored and up.outage.up and not up.outage.covers(at) and task.needs_run:
            return self._restore(at)
        if not (run := sandbox.run):
            return []
        if at > run.last and up.outage.down and not up.outage.covers(at) and (up.outage.up or not change.stops):
            return self._end_at_outage(run, limit)
        if at > run.last and (change.step == "start" or change.takes and not up.runs):
            up.runs = False
            if up.listed and 0 < up.outage.down < at:  # an image's journal can correct a stop of that time
                return self._end_at_outage(run, limit)
            return [self._renewer.gone(sandbox, run.last)]
        if self._past.unchecked and up.listed and up.runs and up.outage.down and max(run.last, up.outage.down) + MAX_PROMPT < up.since <= at:
            return self._end_slow_boot(run, limit)
        return self._renewer.renews(sandbox, run, at, limit) or self._renewer.before_late(sandbox, task, task.when, limit)

    def _end_at_outage(self, run: Run, limit: int) -> list[Planned]:
        sandbox, up = self._sandbox, self._up

        def done(_: Saved | Error) -> None:
            sandbox.run, up.listed, up.restored = None, False, True

        if up.runs and (renews := self._renewer.renews(sandbox, run, up.outage.down, limit)):
            return renews
        stop = self._renewer.gone(sandbox, max(run.last, up.outage.down))
        if up.stamps and run.last <= up.outage.down:
            stop.event.pop("time", None)  # the journal may yet correct that time
        return [stop._replace(done=done)]

    def _end_slow_boot(self, run: Run, limit: int) -> list[Planned]:
        """Ends a listed run that seems older than a saved change. A later boot's slow clock dated it, so renews from there
        would begin before the sandbox did. They go on from that change instead, as for one that is not listed."""

        def done(_: Saved | Error) -> None:
            self._sandbox.run, self._up.listed = None, False

        return [step._replace(done=done) if step.event["type"] == "reap" else step for step in self._end_at_outage(run, limit)]

    def _restore(self, at: int) -> list[Planned]:
        """Begins a run that has come through an outage."""
        sandbox, up = self._sandbox, self._up

        def then() -> None:
            sandbox.run, sandbox.size = self._renewer.new_run(at), up.size
            sandbox.add_sized(at)
            self._begin_at(at)

        return [self._renewer.wake(sandbox, at, up.size, then)]

    def _end(self, limit: int) -> list[Planned]:
        """What is left to save once the journal has the whole history."""
        if repairs := self._catch_up(self._clock.now, limit):
            return repairs
        run, up = self._sandbox.run, self._up
        if run and up.outage.down:
            return self._end_at_outage(run, limit)
        if run and not up.runs:
            return [self._renewer.gone(self._sandbox, run.last)]
        if not run and up.runs:
            return self._restore(min(max(self._renewer.began, up.outage.up, up.since), self._clock.now))
        if run:
            run.seen = self._renewer.began
        self._sandbox.take_up = None
        return []
