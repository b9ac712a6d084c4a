"""The events that a tracker makes by itself, and what a saved one does to a run, as in host/renews.go.
Times are microseconds of the steady clock."""

from collections.abc import Callable

from .change import Size, new_event, terms
from .events import Saved, from_micros
from .repeats import Task
from .state import UNKNOWN_DOWN, Past, Planned, Run, Stride, Tracked
from .timeline import MAX_PROMPT, SECOND, Basis, Timeline
from .transport import Error

MIN_LEASE = 300_000
# How far back a listed sandbox is taken to have been renewed, unless a saved change is in step with those renews.
# An unsaved resize that is older than that is more likely dated by a slow clock.
MAX_OVERTAKEN = 300 * SECOND


class Renewer:
    def __init__(self, lease: int, clock: Timeline) -> None:
        self.lease = lease
        self.clock = clock
        self.began = clock.now  # the history is true of then
        self.past = Past()
        self._interval = lease // 3

    def new_run(self, last: int) -> Run:
        return Run(last, self._interval, changed=last, began=self.clock.now)

    def renews(self, sandbox: Tracked, run: Run, through: int, limit: int) -> list[Planned]:
        """Those that a run lacks, up to a time at which it is known to have run. They fall at fixed steps after its
        last event, so a later process makes the same ones."""
        oldest = self.clock.now + min(run.step, self.past.reach // 10) - self.past.reach  # with time for its append
        first = max(run.last + run.step, oldest)
        return [self.renew(sandbox, run, at) for at in range(first, through + 1, self._interval)[:limit]]

    def renew(self, sandbox: Tracked, run: Run, at: int) -> Planned:
        return self.own(sandbox, "renew", at, "renew", sandbox.size, lambda: self._extend(sandbox, run, at))._replace(renews=run)

    def own(self, sandbox: Tracked, kind: str, at: int, reason: str, size: Size, then: Callable[[], None]) -> Planned:
        """An event for which no change was given."""
        return self._own_dated(sandbox, kind, at, self.clock.date(at), reason, size, then)

    def _own_before_boot(self, sandbox: Tracked, kind: str, at: int, reason: str, then: Callable[[], None]) -> Planned:
        """The same, by the clock that dated the start of the outage, even past the room that its era has."""
        down, basis = self.clock.date(self.past.outage.down)
        return self._own_dated(sandbox, kind, at, (down + at - self.past.outage.down, basis), reason, sandbox.size, then)

    def _own_dated(self, sandbox: Tracked, kind: str, at: int, date: tuple[int, Basis], reason: str, size: Size, then: Callable[[], None]) -> Planned:
        dated, basis = date
        # A clock that has stepped back gives some times again, so the id says which clock it was.
        if basis != Basis(by_journal=True):
            reason += self.past.clock
        if not basis.by_journal and dated != at:
            reason += f" {dated - at}"
        event = new_event(sandbox.name, kind, dated, reason)
        if kind != "reap":
            event["values"] = terms(size, self.lease_at(sandbox, at))
        if kind != "renew":  # an image's original, or a change that is heard of late, may yet prove it wrong
            event["labels"] = {"plimsoll.assumed": "true"}

        def done(answer: Saved | Error) -> None:
            self.clock.answered()
            then()
            if isinstance(answer, Error) and answer.code == "id_conflict" and sandbox.run:  # an earlier tracker saved it, under another lease
                sandbox.run.step = MIN_LEASE // 3

        return Planned(event, at, done, basis=basis)

    def lease_at(self, sandbox: Tracked, at: int) -> int:
        """An event that goes among the last tracker's renews must reach the next of those."""
        return max(self.lease, self.past.lease, sandbox.lease) if at < sandbox.listed else self.lease

    def _extend(self, sandbox: Tracked, run: Run, at: int) -> None:
        """Takes an event of a run, with its size and lease."""
        if at >= run.last:
            run.last, run.step = at, self._interval
        if at >= max(run.dead, run.back):
            run.dead = 0
        sandbox.add_sized(at)
        sandbox.trim_sized(sandbox.since - MAX_OVERTAKEN)

    def apply(self, sandbox: Tracked, task: Task, at: int) -> None:
        """Takes a change that is news to the journal."""
        change = task.change
        if at > self.clock.now + MAX_PROMPT:  # the journal does not let it keep such a time
            at = self.clock.now
        self._note_outlived(sandbox, task, at)
        sandbox.since = at
        if change.takes or change.stops:
            sandbox.turned = at
        if change.sizes and (change.size != sandbox.size or sandbox.voided or not sandbox.run):
            sandbox.size, sandbox.stale, sandbox.voided = Size(*change.size), at, 0
        if change.stops:
            if sandbox.run and sandbox.sized_after(at, 1):
                sandbox.kept = self.clock.now + MAX_OVERTAKEN
            sandbox.run = None
            return
        if not (run := sandbox.run):
            run = sandbox.run = self.new_run(at)
            run.before_outage = not sandbox.take_up
        run.changed, run.shift, run.dated = at, 0, task.dated
        run.later += task.replies
        self._extend(sandbox, run, at)
        self._bridge(sandbox, task, at)
        if at < self.began and at == run.last and self.past.lease:  # the last tracker may have saved it in a copy of the journal, under its lease
            run.step = min(run.step, self.past.lease // 3)
        if not run.dead or change.takes and at >= run.lapse:
            run.dead = run.lapse = 0
        else:
            run.lapse = max(run.lapse, at)

    def _bridge(self, sandbox: Tracked, task: Task, at: int) -> None:
        """For a change from between a boot and the wake that a tracker then made. It has the renews that lead up to that wake said with the repairs.
        One from before the latest take is of an earlier run, and a sleep may lie between."""
        if at < sandbox.turned:
            return
        if at >= sandbox.woken or not (following := sandbox.sized_after(at, 1)) or following[0] - at <= self.lease_at(sandbox, at):
            return
        outage, step = self.past.outage_at(at), self._interval
        if outage.covers(at) and not task.change.takes:
            return
        last = at + (following[0] - 1 - at) // step * step
        if outage.covers(at) and following[0] > outage.down:  # an outage comes first, and the last lease must end with the boot
            last = outage.down - self.lease_at(sandbox, at)
        if last > at:
            sandbox.sized.append(Stride(last - (last - 1 - at) // step * step, last, step))
            sandbox.stale = at

    def repairs(self, sandbox: Tracked, limit: int) -> list[Planned]:
        """Says again, with the right size, each event that overtook a resize and would undo it."""
        times = sandbox.sized_after(sandbox.stale, limit) if sandbox.stale else []
        if not times:
            sandbox.stale = 0
        return [self._repair(sandbox, at) for at in times]

    def _repair(self, sandbox: Tracked, at: int) -> Planned:
        def then() -> None:
            sandbox.stale = at
            if sandbox.run and at > sandbox.run.last:  # its renews go on from there, in step with those that were repaired
                sandbox.run.last, sandbox.run.step = at, self._interval

        since, _ = self.clock.date(sandbox.since)  # two trackers can give different changes one steady time
        reason = f"resized {sandbox.size[0]} {sandbox.size[1]} {self.clock.now} {since}{_proven_mark(sandbox)}"
        return self.own(sandbox, "renew", at, reason, sandbox.size, then)

    def voids(self, sandbox: Tracked, stop: int, limit: int) -> list[Planned]:
        """Says again, with no lease, each event that has overtaken a stop, or else the time between them would be charged.
        One alone is not, but a wake would stay listed. They go before the stop, so that a later tracker still finds the sandbox listed."""
        if stop < (sandbox.turned or sandbox.since) or stop < self.clock.now - self.past.max_late:  # it is of an earlier run, or will be refused
            return []
        times = sandbox.sized_after(max(stop, sandbox.voided), limit + 1)
        return [self._void(sandbox, at, stop) for at in times[:limit]] if len(times) > 1 or max(sandbox.voided, sandbox.woken) > stop else []

    def _outlived(self, sandbox: Tracked, task: Task, at: int) -> bool:
        """Whether a change at that time is from after the reap that an outage has brought, or is about to."""
        outage = self.past.outage_at(at)
        uncrossed = task.beyond > 0 and (not sandbox.run or outage.covers(sandbox.run.last))
        return UNKNOWN_DOWN < outage.down < at and outage.covers(at) and (at < sandbox.woken or uncrossed)

    def before_late(self, sandbox: Tracked, task: Task, at: int, limit: int) -> list[Planned]:
        """What must be saved before a change that may have come late. If it shows that a run outlived the journal's last sign
        of life, at which a tracker has ended it, the run is woken there and renewed up to the change."""
        if task.change.stops and (voids := self.voids(sandbox, at, limit)):
            return voids
        outage, since = self.past.outage_at(at), sandbox.since
        if task.change.stops and not outage.covers(since) and sandbox.turned:  # a meter may have overtaken it since the boot
            since = sandbox.turned
        start, end = max(outage.down, since, sandbox.proven), at + task.beyond
        if task.change.takes or not self._outlived(sandbox, task, at) or not self.clock.now - self.past.reach < start < end:
            return []
        if sandbox.resumed < start:
            return [self._resume(sandbox, "wake", start, "outlived")]
        return [self._resume(sandbox, "renew", time, "renew") for time in range(sandbox.resumed + self._interval, end, self._interval)[:limit]]

    def _resume(self, sandbox: Tracked, kind: str, at: int, reason: str) -> Planned:
        def then() -> None:
            sandbox.resumed = at

        return self._own_before_boot(sandbox, kind, at, reason, then)

    def _proves(self, sandbox: Tracked, task: Task, at: int) -> bool:
        """Whether such a change is the latest sign of life from before its outage."""
        passed = at + task.beyond < sandbox.proven or at < sandbox.since and self.past.outage.covers(sandbox.since)
        return self._outlived(sandbox, task, at) and not passed

    def _note_outlived(self, sandbox: Tracked, task: Task, at: int) -> None:
        """Takes a change that is news to the journal, before it is applied."""
        sandbox.resumed = 0
        if self._proves(sandbox, task, at):
            sandbox.proven = at + task.beyond

    def without_overrun(self, sandbox: Tracked, task: Task, change: Planned, at: int) -> Planned:
        """Takes back the lease of a new change, if that would run into the outage. It does so in the change's own append, and
        so by one clock, as nothing would tell the next tracker to. A reap would take the sandbox off the journal's list."""
        if task.change.stops or task.repeat or task.known or not self._proves(sandbox, task, at):
            return change
        void = self._own_before_boot(sandbox, "renew", at + task.beyond, f"void {task.id}", lambda: None)
        void.event["values"] = terms(Size(*task.change.size) if task.change.sizes else sandbox.size, 0)
        change.event["time"] = void.event["time"]
        return change._replace(basis=void.basis, void=void.event)

    def _void(self, sandbox: Tracked, at: int, stop: int) -> Planned:
        def then() -> None:
            sandbox.voided = at

        dated, _ = self.clock.date(stop)  # two trackers can give different stops one steady time
        void = self.own(sandbox, "renew", at, f"void {dated}{_proven_mark(sandbox)}", sandbox.size, then)
        void.event["values"] = terms(sandbox.size, 0)
        return void

    def gone(self, sandbox: Tracked, at: int) -> Planned:
        """Ends a run whose stop was never reported."""
        return self.old_stop(sandbox, at) if at < self.clock.now - self.past.reach else self._reap(sandbox, at)

    def _reap(self, sandbox: Tracked, at: int) -> Planned:
        def then() -> None:
            sandbox.run = None

        return self.own(sandbox, "reap", at, "gone", Size(), then)

    def wake(self, sandbox: Tracked, at: int, size: Size, then: Callable[[], None]) -> Planned:
        """Begins a run that has come through an outage, for all that the tracker knows."""
        def woken() -> None:
            sandbox.woken = at
            then()

        return self.own(sandbox, "wake", at, "wake", size, woken)

    def cross_outage(self, sandbox: Tracked, run: Run, following: int, limit: int) -> list[Planned]:
        """Ends a run whose take was recorded after the reboot that followed it, and begins it again. following is its next change, if any."""
        outage = self.past.outage_at(run.last)
        if not run.before_outage or not outage.covers(run.last):
            return []
        at = min(max(self.began, self.past.outage.up), self.clock.now)

        def ended(_: Saved | Error) -> None:
            run.ended = True

        def woken() -> None:
            run.before_outage = False
            self._extend(sandbox, run, at)

        if run.ended:
            return [self.wake(sandbox, at, sandbox.size, woken)]
        if following and outage.covers(following):
            return []
        if renews := self.renews(sandbox, run, outage.down, limit):
            return renews
        if sandbox.proven > run.last:
            return [self._own_before_boot(sandbox, "reap", sandbox.proven, "gone", lambda: None)._replace(done=ended)]
        return [self.gone(sandbox, max(run.last, outage.down))._replace(done=ended)]

    def old_stop(self, sandbox: Tracked, at: int) -> Planned:
        """Ends a run at a time that an append would refuse."""
        stop = self._reap(sandbox, at)
        if stop.basis.by_journal:
            return stop
        if not self.past.looked_up:  # the lease has long run out
            del stop.event["time"]
            return stop
        # If the two clocks differ, an early stop would cost more than a late one, which the lease bounds.
        stop.event["time"] = from_micros(max(self.clock.date(at)[0], at + self.past.offset)).isoformat()
        return stop._replace(basis=Basis(by_journal=True))


def _proven_mark(sandbox: Tracked) -> str:
    """Tells apart the ids of what is saved for changes that have one steady time, as their era has no room for them."""
    return f" {sandbox.proven}" if sandbox.proven else ""
