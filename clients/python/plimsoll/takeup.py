"""Brings the journal into line with a history, as host/takeup.go does. Times are microseconds of the steady clock.

The journal has most of a history already, so no time is made up from the history's times alone: renews go on
from the listed event, or from a change that proves to be new.
"""

from collections.abc import Callable

from .change import Change, Size
from .events import Listing, Sandbox, Saved, from_micros, micros
from .renews import Renewer
from .repeats import Task
from .state import Outage, Planned, Run, Stride, TakeUp, Tracked
from .timeline import SECOND
from .transport import Error

MIN_LEASE = 300_000
# How far back a listed sandbox is taken to have been renewed, unless a saved change is in step with those renews.
# An unsaved resize that is older than that is more likely dated by a slow clock.
_MAX_OVERTAKEN = 300 * SECOND


class Past:
    """What the journal's list, which was asked for after that time, said of the host when the tracker started."""

    def __init__(self, renewer: Renewer, listing: Listing, asked: int) -> None:
        self._renewer, self._clock = renewer, renewer.clock
        self._offset = self._clock.journal_offset(micros(listing["time"]) if "time" in listing else 0, asked)
        self._clock.set_past(self._offset, asked)
        self._incomplete = listing.get("incomplete", False)
        self._dropped: Run | None = None  # if the list is incomplete, how far those that it lacks had got at least
        self.outage = Outage(self._steady(listing.get("down")), self._steady(listing.get("up")))
        self.lease = 0  # that of the last tracker

    def _steady(self, time: str | None) -> int:
        return micros(time) - self._offset if time else 0

    def take_listed(self, sandbox: Tracked, listed: Sandbox) -> None:
        sandbox.size = Size(int(listed.get("vcpu_milli", 0)), int(listed.get("memory_mib", 0)))
        run = sandbox.run = self._renewer.new_run(self._steady(listed["time"]))
        up = sandbox.take_up = TakeUp(size=sandbox.size, listed=True)
        sandbox.add_sized(run.last)
        if (lease := int(listed.get("lease_ms", 0)) * 1000) >= MIN_LEASE:
            step = lease // 3
            self.lease, run.step = lease, min(run.step, step)
            sandbox.sized = [Stride(run.last - _MAX_OVERTAKEN // step * step, run.last, step)]
        if ended := self._steady(listed.get("ended")):
            several = ended < self.outage.down  # there has been more than one reboot since
            up.outage, up.stamps = Outage(ended, ended if several else self.outage.up), True
        if self._incomplete and (not self._dropped or run.last - run.step > self._dropped.last):
            self._dropped = Run(run.last - run.step, run.step, 0, 0)

    def close_gap(self, sandbox: Tracked, up: TakeUp, task: Task, at: int, limit: int) -> list[Planned]:
        """What must be saved before a change of the history, if the run did not last until then."""
        run, change = sandbox.run, task.change
        if not run:
            if up.reaped and up.recalled:
                return self._resume(sandbox, up)
            return self._restore(sandbox, up, at) if up.restored and up.outage.up and up.runs and task.needs_run else []
        if at <= run.last:
            return []
        if up.outage.down and not up.outage.covers(at) and (up.outage.up or not change.stops):
            return self._end_at_outage(sandbox, up, run, limit)
        if not (change.step == "start" or change.takes and not up.runs):
            return []
        last = run.last

        def done(_: Saved | Error) -> None:
            sandbox.run, up.recalled, up.stamps = None, False, False
            if up.listed:
                up.listed, up.reaped = False, last

        return [self._renewer.gone(sandbox, last)._replace(done=done)]

    def _end_at_outage(self, sandbox: Tracked, up: TakeUp, run: Run, limit: int) -> list[Planned]:
        def done(_: Saved | Error) -> None:
            sandbox.run, up.listed, up.stamps, up.restored = None, False, False, True

        if up.runs and (renews := self._renewer.renews(sandbox, run, up.outage.down, limit)):
            return renews
        stop = self._renewer.gone(sandbox, max(run.last, up.outage.down)).event
        if up.stamps and run.last <= up.outage.down:
            stop.pop("time", None)  # the journal may yet correct that time
        return [Planned(stop, done)]

    def _restore(self, sandbox: Tracked, up: TakeUp, at: int) -> list[Planned]:
        """Begins a run that has come through an outage."""
        def then() -> None:
            up.outage, up.restored, up.listed = Outage(), False, True

        return self._wake(sandbox, at, up.size, then)

    def _resume(self, sandbox: Tracked, up: TakeUp) -> list[Planned]:
        """Takes back the end of the listed run. The take that seemed to follow it was its own, by a fast clock."""
        def then() -> None:
            up.listed, up.reaped = True, 0

        return self._wake(sandbox, up.reaped, sandbox.size, then)

    def _wake(self, sandbox: Tracked, at: int, size: Size, then: Callable[[], None]) -> list[Planned]:
        def done(_: Saved | Error) -> None:
            sandbox.run, sandbox.size = self._renewer.new_run(at), size
            sandbox.add_sized(at)
            then()

        wake = Change(sandbox.name, "wake", from_micros(self._clock.date(at)), Size(1))  # the event has the size, which may be none
        return [Planned(wake.event(size, self._renewer.lease), done)]

    def apply(self, sandbox: Tracked, up: TakeUp, task: Task, at: int) -> bool:
        """Takes a change of the history that is news, and says whether the sandbox's run follows it."""
        up.note(task, at, recalled=False)
        if up.restored and not task.change.takes:
            return False
        if sandbox.run and sandbox.size != up.size:
            _mend_size(sandbox, up, sandbox.run)
        sandbox.size = up.size
        if not sandbox.run or task.change.stops:
            up.listed, up.stamps, up.reaped = False, False, 0
        if not sandbox.run and (up.restored or not up.outage.covers(at)):
            up.outage, up.restored = Outage(), False
        return True

    def recall(self, sandbox: Tracked, up: TakeUp, task: Task, at: int, answer: Saved | Error) -> None:
        """Takes a change of the history that the journal had already, or that it refuses for its age."""
        run, now = sandbox.run, self._clock.now
        if not isinstance(answer, Error) and answer.moved and not run:
            at = max(at, min(answer.time - self._clock.spans[0].shown, now))
        up.note(task, at, recalled=True)
        if task.change.stops:
            if not up.listed and not isinstance(answer, Error):
                sandbox.run = None
        elif up.listed:
            grid = sandbox.sized[0]
            if grid.step and at <= grid.last and (at > grid.first or (grid.last - at) % grid.step == 0):
                grid.first = grid.last - (grid.last - at) // grid.step * grid.step  # its renews have followed this change
        elif run:
            run.last, sandbox.size = max(run.last, min(at, now)), up.size
        elif self._dropped and not up.restored and not up.reaped:
            run = sandbox.run = self._renewer.new_run(max(min(at, now), self._dropped.last))
            run.step, sandbox.size = self._dropped.step, up.size
            if not up.outage.covers(run.last):
                up.outage = Outage()

    def end(self, sandbox: Tracked, up: TakeUp, limit: int) -> list[Planned]:
        """What is left to save once the journal has a sandbox's whole history."""
        if run := sandbox.run:
            if up.runs and sandbox.size != up.size:
                _mend_size(sandbox, up, run)
                if repairs := self._renewer.repairs(sandbox, limit):
                    return repairs
            if up.outage.down:
                return self._end_at_outage(sandbox, up, run, limit)
            if not up.runs:
                return [self._renewer.gone(sandbox, run.last)]
        elif up.runs:
            if up.reaped:
                return self._resume(sandbox, up)
            if up.restored or up.outage.covers(up.since):
                return self._restore(sandbox, up, self._clock.now)
            # The journal is a new one, or has lost its list.
            sandbox.run, sandbox.size = self._renewer.new_run(min(up.since, self._clock.now)), up.size
        sandbox.take_up = None
        return []


def _mend_size(sandbox: Tracked, up: TakeUp, run: Run) -> None:
    """Has a run's events repaired, as when a crash came between a late resize and its repairs."""
    sandbox.size, sandbox.stale = up.size, min(up.resized, run.last - 1)
