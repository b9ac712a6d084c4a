"""Takes what the journal says of a history and of its sandboxes, as host/history.go does. Times are microseconds."""

import collections
import itertools
from collections.abc import Callable, Iterable, Sequence

from .change import Size
from .events import Found, Listing, Name, Overtaken, Sandbox, micros
from .late import take_later
from .order import date_by_next, in_order
from .renews import MAX_OVERTAKEN, MIN_LEASE, Renewer
from .repeats import Task
from .state import UNKNOWN_DOWN, Outage, Past, Run, Stride, TakeUp, Tracked
from .timeline import MAX_PROMPT, SECOND, Era, Timeline

_MAX_BACKFILL = 24 * 3600 * SECOND  # how far back missed renews go, unless the journal refuses them sooner


def steady(time: str | None, offset: int = 0) -> int:
    """Takes a time that may be missing."""
    return micros(time) - offset if time else 0


def reconcile(
    renewer: Renewer, sandboxes: Iterable[Tracked], turn: Callable[[Name], Tracked], listing: Listing, asked: int, found: Sequence[Found] | None,
) -> None:
    """Takes the journal's list, which was asked for after that time, and its answers to the questions, if it can give them.
    turn adds a sandbox to the others."""
    clock, unchecked = renewer.clock, listing.get("unchecked", False)
    earlier = present = clock.journal_offset(steady(listing.get("time")), asked)
    clock.set_past(present, asked)
    up = steady(listing.get("up"), present)
    history = [task for sandbox in sandboxes for task in sandbox.tasks] if found else []
    for task, answer in zip(history, found or []):
        task.found = answer
    for following, task in itertools.pairwise(reversed(history)):
        date_by_next(task, following, unchecked, steady(listing.get("up")), steady(listing.get("down")))
    if unchecked and "down" in listing:
        earlier, up = _join_boots(listing, [task.found for task in history], present)
    if found is not None:
        clock.eras = [Era(up - 1, earlier)] if unchecked and "down" in listing else []
        clock.eras.append(Era(asked, present, listing.get("clock", "")))
    # A journal that is newer than the boot does not know when the machine went down.
    outage = Outage(steady(listing.get("down"), earlier) or (UNKNOWN_DOWN if up else 0), up)
    max_late = int(listing.get("max_late_ms", 0)) * 1000 or _MAX_BACKFILL
    past = renewer.past = Past(
        found is not None, listing.get("behind", False), outage, incomplete=listing.get("incomplete", False), offset=present,
        max_late=max_late, reach=min(_MAX_BACKFILL, max_late), clock=listing.get("clock", ""), unchecked=unchecked,
        earlier=[Outage(steady(given["down"], earlier), steady(given["up"], earlier)) for given in listing.get("earlier", [])],
    )
    slow = steady(listing.get("up")) < steady(listing.get("down"))
    for sandbox in sandboxes:
        for task in sandbox.tasks:
            if found is None:
                task.when = clock.locate(task.at)[0]
            else:
                _date(task, earlier if task.found.before_boot else present)
        sandbox.tasks, sandbox.take_up = collections.deque(in_order(sandbox.tasks, slow)), TakeUp(outage=outage)
    for listed in listing["sandboxes"]:
        sandbox = turn(Name(listed["tenant"], listed["sandbox"]))
        _take_listed(renewer, sandbox, listed, earlier if "ended" in listed else present, unchecked)
    if past.incomplete and not past.dropped and "down" in listing:  # the last tracker was ending them at the outage
        past.dropped = renewer.new_run(outage.down)
    past.last_event, past.ordered = steady(listing.get("last_event_time"), present), past.incomplete
    for sandbox in sandboxes:
        _look_ahead(sandbox, clock)
        if not sandbox.run and sandbox.take_up:
            _take_unlisted(past, sandbox.take_up, sandbox.tasks, earlier)
    for overtaken in listing.get("overtaken", []):
        take_overtaken(renewer, turn(Name(overtaken["tenant"], overtaken["sandbox"])), overtaken, earlier if overtaken.get("before_boot") else present)
    for task in history:
        if task.found.known or task.passed:  # the last tracker may have died before its repairs, or a later change may need some
            take_later(clock, turn(task.change.name), task.found)


def _date(task: Task, offset: int) -> None:
    task.when, task.saved_by = task.found.time - offset, task.found.moved_to and task.found.moved_to - offset
    if task.saved_by and task.when > task.saved_by + MAX_PROMPT:  # by a fast clock that the journal has forgotten
        task.when = task.saved_by


def _join_boots(listing: Listing, found: Sequence[Found], present: int) -> tuple[int, int]:
    """For a clock that has not been checked since the boot, so that nothing says how long the machine was down. Returns an
    offset for the times from before the boot which puts them all just before it, and the boot's steady time."""
    before = [steady(listing["down"]), *(steady(listed.get("ended")) for listed in listing["sandboxes"])]
    before += (min(f.time, f.moved_to or f.time) for f in found if f.before_boot and not f.too_old)
    up = min([steady(listing.get("up")), *(f.time for f in found if not f.before_boot)]) - present
    return max(before) - (up - SECOND), up


def _take_listed(renewer: Renewer, sandbox: Tracked, listed: Sandbox, offset: int, unchecked: bool) -> None:
    past = renewer.past
    sandbox.size = Size(int(listed.get("vcpu_milli", 0)), int(listed.get("memory_mib", 0)))
    run = sandbox.run = renewer.new_run(steady(listed["time"], offset))
    up = sandbox.take_up = TakeUp(size=sandbox.size, listed=True)
    sandbox.listed, past.renewed = run.last, max(past.renewed, run.last)
    sandbox.add_sized(run.last)
    if listed["last_event"] == "wake":
        sandbox.woken = run.last
    if (lease := int(listed.get("lease_ms", 0)) * 1000) >= MIN_LEASE:
        step = lease // 3
        past.lease, run.step = lease, min(run.step, step)
        sandbox.sized = [Stride(run.last - MAX_OVERTAKEN // step * step, run.last, step)]
    if ended := steady(listed.get("ended"), offset):
        up.outage = _outage_from(past, ended)
        # A full list may drop the sandbox before its stop comes.
        up.stamps = not past.incomplete and (unchecked or not past.looked_up)
    if past.incomplete and (not past.dropped or run.last - run.step > past.dropped.last):
        past.dropped = Run(run.last - run.step, run.step, 0, 0)


def _outage_from(past: Past, ended: int) -> Outage:
    """The outage that ended a sandbox at that time."""
    outage = past.outage_at(ended)
    return Outage(ended, ended if ended < outage.down else outage.up)  # or it was one that the journal cannot give


def _take_unlisted(past: Past, up: TakeUp, tasks: Sequence[Task], earlier: int) -> None:
    """Takes what the lookup says of a sandbox that only the history has."""
    last, old = tasks[-1], [task for task in tasks if task.found.too_old]
    up.state, up.ended = last.found.state, past.incomplete and bool(last.found.ended)
    if up.ended:
        up.outage = _outage_from(past, last.found.ended - earlier)
    # If a later event went before its first renew, the next tracker would take a slow clock to have dated it.
    past.ordered = past.ordered or bool(old) and not old[-1].change.stops


def take_overtaken(renewer: Renewer, sandbox: Tracked, overtaken: Overtaken, offset: int) -> None:
    """Takes the renews that overtook a saved stop, which are to be repaired for a take that they overtook too."""
    since, last, lease = steady(overtaken["since"], offset), steady(overtaken["time"], offset), int(overtaken["lease_ms"]) * 1000
    if lease < MIN_LEASE or not since < last <= renewer.clock.now or sandbox.sized_after(max(since, sandbox.since), 1):
        return
    step = lease // 3
    sandbox.sized.append(Stride(last - (last - since) // step * step, last, step))
    sandbox.listed, sandbox.kept, renewer.past.lease = last, renewer.clock.now + MAX_OVERTAKEN, max(renewer.past.lease, lease)
    for task in sandbox.tasks:
        task.is_new |= task.when > since
    if sandbox.run:
        sandbox.stale = sandbox.run.last
    elif not renewer.past.looked_up:  # the last tracker may have died between the stop and its voids
        sandbox.unvoided = since


def _look_ahead(sandbox: Tracked, clock: Timeline) -> None:
    """Notes for each change what the later ones say of it, and whether the history begins within the listed run."""
    earliest, passed, within, retaken, stopped = clock.now, False, True, False, False
    for task in reversed(sandbox.tasks):
        task.earliest = earliest = min(earliest, task.when)
        if task.change.stops and not retaken:  # only another stop ends its say
            passed = stopped
        task.passed, passed = passed, passed or task.found.known and task.change.step != "meter"  # a meter can overtake it, as a renew can
        stopped = stopped or task.found.known and task.change.stops
        task.retaken, retaken = retaken, retaken or task.change.takes
        if not task.needs_run:
            within = task.change.stops
    if sandbox.take_up:
        sandbox.take_up.runs = bool(sandbox.run and sandbox.tasks) and within
