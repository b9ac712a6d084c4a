"""What a tracker keeps of a sandbox. Times are microseconds of the steady clock, and 0 is none."""

import collections
import operator
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple

from .change import Size
from .events import Event, Name, Saved
from .repeats import Reply, Task
from .timeline import Basis
from .transport import Error

# A sandbox keeps the times of its events from a while before its latest change on, within these numbers of strides.
_MIN_STRIDES, _MAX_STRIDES = 64, 4096
UNKNOWN_DOWN = 1  # begins an outage from before the journal


@dataclass
class Run:
    """A stay that the journal knows of."""

    last: int  # of its latest event
    step: int  # a third of that event's lease
    changed: int  # its latest change
    began: int  # when the tracker learnt of it
    shift: int = 0  # by how much the journal corrected its latest change
    seen: int = 0  # alive said yes, or the history did
    dead: int = 0  # it has said no since then
    back: int = 0  # and then yes again
    lapse: int = 0  # the last evidence before the no
    tried: int = 0  # its latest renew in an append that failed, and may have saved it
    doubtful: bool = False  # its take may be an old one, given again
    dated: bool = False  # as its latest change was, so a later time in the list is that of the journal's own corrections
    before_outage: bool = False  # its take was recorded, and may be from before the last reboot
    ended: bool = False  # at that reboot, and it has yet to be woken
    later: list[Reply] = field(default_factory=list)  # what alive has said since back, while that renew waits for the journal

    @property
    def returning(self) -> bool:
        """Whether the renew that follows a no and a yes has yet to be saved."""
        return bool(self.dead and self.back)

    def hear(self) -> None:
        """Takes the replies in order, as far as the journal has followed them."""
        while self.later and not self.returning:
            at, alive = self.later.pop(0)
            if not alive and not self.dead:
                self.dead, self.back, self.lapse = at, 0, max(self.seen, self.last)
            elif alive and self.dead:
                self.back = at
            elif alive:
                self.seen = at

    def next_question(self) -> int:
        """When alive is to be asked."""
        if self.later and self.later[-1].alive:
            return self.later[-1].at + self.step
        if not self.later and self.returning:
            return self.back + self.step
        return (self.seen if self.seen >= self.last + self.step else self.last) + self.step  # a renew may wait for the journal


class Outage(NamedTuple):
    """A time in which nothing ran. With no up, the journal does not say when it ended."""

    down: int = 0
    up: int = 0

    def covers(self, at: int) -> bool:
        """Whether a time is from before the machine came back."""
        return bool(self.down) and (at <= self.down or at < self.up)


@dataclass
class Past:
    """What the journal said of the host when the tracker started."""

    looked_up: bool = False  # it has said which changes it has; or else only an append shows that
    behind: bool = False  # it is a copy, and its list may lack what the original has landed
    outage: Outage = Outage()  # the last, if any
    lease: int = 0  # that of the last tracker
    renewed: int = 0  # the latest that is listed: the last tracker had saved all before it
    last_event: int = 0  # the latest that it has saved
    ordered: bool = False  # events are saved in the order of their times
    incomplete: bool = False  # its list has dropped some sandboxes
    offset: int = 0  # its clock less the steady one
    clock: str = ""  # which that is, if it has not been checked
    unchecked: bool = False  # its clock had not been checked since the boot
    max_late: int = 0  # how far back an event can be dated
    reach: int = 0  # and how far back missed renews go
    dropped: Run | None = None  # if the list is incomplete, how far those that it lacks had got at least
    earlier: Sequence[Outage] = ()  # the outages before the last, oldest first

    def outage_at(self, at: int) -> Outage:
        """The first outage that had not ended by a time, or else the last."""
        return next((outage for outage in self.earlier if outage.covers(at)), self.outage)


@dataclass
class TakeUp:
    """A sandbox whose history is being given to the journal."""

    # What the history says so far.
    runs: bool = False
    size: Size = Size()
    since: int = 0  # its last change
    saved_by: int = 0  # the latest time to which one was moved
    resized: int = 0  # its last that gave a size
    too_old: bool = False  # the journal refuses its last for its age

    state: str = ""  # what the journal said of it, if it was not listed
    ended: bool = False  # and that the outage had ended it

    listed: bool = False  # the run is the one that the journal listed
    outage: Outage = Outage()  # the one that the run has yet to meet
    stamps: bool = False  # the journal dates the run's stop at that outage
    restored: bool = False  # the run was ended at an outage, and no other has begun

    def note(self, task: Task, at: int) -> None:
        self.runs, self.since, self.too_old = not task.change.stops, max(self.since, at), task.found.too_old
        if task.change.sizes:
            self.size, self.resized = Size(*task.change.size), at


@dataclass
class Stride:
    """Times at equal steps."""

    first: int
    last: int
    step: int = 0

    def after(self, time: int) -> range:
        step = max(self.step, 1)
        return range(self.first + max((time - self.first) // step + 1, 0) * step, self.last + 1, step)


@dataclass(eq=False)
class Tracked:
    """A sandbox that runs, or has something to save."""

    name: Name
    tasks: collections.deque[Task] = field(default_factory=collections.deque)
    size: Size = Size()
    run: Run | None = None
    take_up: TakeUp | None = None  # until its history has been saved
    sized: list[Stride] = field(default_factory=list)  # the times of its latest events that gave a size
    stale: int = 0  # those after this give a wrong one
    since: int = 0  # its latest change
    turned: int = 0  # its latest take or stop, if one is known
    voided: int = 0  # those between its stop and this have no lease
    unvoided: int = 0  # a stop that is saved, and whose voids may not be
    listed: int = 0  # the time that the journal's list gave it
    lease: int = 0  # the longest of the earlier trackers' events that a lookup gave
    woken: int = 0  # no wake that a tracker made by itself is later
    resumed: int = 0  # how far it has been woken and renewed for the change that waits; see Renewer.before_late
    proven: int = 0  # the latest such change
    kept: int = 0  # until then, though it has stopped, as a take may come that its renews overtook too
    waits: int = 0  # in a crowd, the time of the next thing that it has to save, if that is known
    ready: bool = False
    unsure: bool = False

    @property
    def busy(self) -> bool:
        return bool(self.run or self.ready or self.unsure)

    def last_turn(self) -> Task | None:
        """The last take or stop that waits to be saved. What alive says is about the run that follows it."""
        return next((task for task in reversed(self.tasks) if not task.repeat and not task.needs_run), None)

    def add_sized(self, at: int) -> None:
        if self.sized and at > (stride := self.sized[-1]).last and stride.step in (0, at - stride.last):
            stride.step, stride.last = at - stride.last, at
        else:
            self.sized.append(Stride(at, at))

    def trim_sized(self, keep_from: int) -> None:
        """Drops the strides that end first, which need not be those that were added first."""
        while len(self.sized) > _MIN_STRIDES:
            first = min(self.sized, key=operator.attrgetter("last"))
            if first.last >= keep_from and len(self.sized) <= _MAX_STRIDES:
                return
            self.sized.remove(first)

    def sized_after(self, time: int, limit: int) -> list[int]:
        return sorted({at for stride in self.sized for at in stride.after(time)[:limit]})[:limit]


class Planned(NamedTuple):
    """An event, and what follows from the journal's answer: a result, or a refusal."""

    event: Event
    at: int
    done: Callable[[Saved | Error], None]
    task: Task | None = None
    basis: Basis = Basis()
    renews: Run | None = None
    void: Event | None = None  # is saved with it, or neither is
