"""The events that a tracker makes by itself, as in host/renews.go. Times are microseconds of the steady clock."""

from .change import new_event, terms
from .events import Saved
from .state import Planned, Run, Tracked
from .timeline import SECOND, Timeline
from .transport import Error

_MAX_BACKFILL = 24 * 3600 * SECOND  # by default, a journal refuses older events


class Renewer:
    def __init__(self, lease: int, clock: Timeline) -> None:
        self.lease = lease
        self.clock = clock
        self._interval = lease // 3

    def new_run(self, last: int) -> Run:
        return Run(last, self._interval, changed=last, began=self.clock.now)

    def renews(self, sandbox: Tracked, run: Run, through: int, limit: int) -> list[Planned]:
        """Those that a run lacks, up to a time at which it is known to have run. They fall at fixed steps after its
        last event, so a later process makes the same ones."""
        first = max(run.last, self.clock.now - _MAX_BACKFILL) + run.step
        return [self.renew(sandbox, run, at) for at in range(first, through + 1, self._interval)[:limit]]

    def renew(self, sandbox: Tracked, run: Run, at: int) -> Planned:
        event = new_event(sandbox.name, "renew", self.clock.date(at), "renew")
        event["values"] = terms(sandbox.size, self.lease)
        return Planned(event, lambda _: self.extend(sandbox, run, at))

    def extend(self, sandbox: Tracked, run: Run, at: int) -> None:
        """Takes an event of a run, with its size and lease."""
        if at >= run.last:
            run.last, run.step = at, self._interval
        if at >= run.dead:
            run.dead = 0
        sandbox.add_sized(at)

    def repairs(self, sandbox: Tracked, limit: int) -> list[Planned]:
        """Says again, with the right size, each event that overtook a resize and would undo it."""
        times = sandbox.stale_times(limit) if sandbox.stale else []
        if not times:
            sandbox.stale = 0
        return [self._repair(sandbox, at) for at in times]

    def _repair(self, sandbox: Tracked, at: int) -> Planned:
        def done(_: Saved | Error) -> None:
            sandbox.stale = at

        event = new_event(sandbox.name, "renew", self.clock.date(at), f"resized {sandbox.size[0]} {sandbox.size[1]} {self.clock.now}")
        event["values"] = terms(sandbox.size, self.lease)
        return Planned(event, done)

    def gone(self, sandbox: Tracked, at: int) -> Planned:
        """Ends a run whose stop was never reported."""
        def done(_: Saved | Error) -> None:
            sandbox.run = None

        event = new_event(sandbox.name, "reap", self.clock.date(at), "gone")
        if at < self.clock.now - _MAX_BACKFILL:  # it would be refused, and the lease has long run out
            del event["time"]
        return Planned(event, done)
