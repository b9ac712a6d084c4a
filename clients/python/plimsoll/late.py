"""Changes that happened before the tracker began, as in host/late.go. Times are microseconds.

One may have been dated by a clock that the tracker never saw, and overtaken by events that it never made. The journal
knows both, so it is asked when the change's turn comes.
"""

from .events import Found
from .renews import Renewer
from .state import Stride, Tracked
from .timeline import CLOCK_SLACK, Timeline


def is_earlier(renewer: Renewer, given: int) -> bool:
    """Whether no clock has shown a time since the tracker began."""
    return not renewer.began <= renewer.clock.locate(given)[0] <= renewer.clock.now + CLOCK_SLACK


def take_answer(renewer: Renewer, sandbox: Tracked, found: Found, asked: int) -> None:
    """Takes what a lookup, which was asked for after that time, says of a sandbox's first change."""
    clock, task = renewer.clock, sandbox.tasks[0]
    task.known, task.dated = found.known, not found.clock
    _rebase(clock, found, asked)
    if abs(found.time - task.at) > CLOCK_SLACK or renewer.past.unchecked:
        at, first = steady_of(clock, found.time, found.before_boot), clock.eras[0]
        task.located = min(at, clock.now)
        if len(clock.eras) > 1 and at == first.until:
            task.beyond = max(found.time - first.offset - at, 0)
    if not found.known:
        take_later(clock, sandbox, found)


def _rebase(clock: Timeline, found: Found, asked: int) -> None:
    """Dates the time before the tracker by the journal's present clock, if it has been checked or has stepped."""
    era = clock.eras[-1]
    if era.clock != found.clock:
        offset = clock.journal_offset(found.now, asked)
        clock.eras[-1] = era._replace(offset=offset if abs(offset - era.offset) > CLOCK_SLACK else era.offset, clock=found.clock)


def steady_of(clock: Timeline, time: int, before_boot: bool) -> int:
    """Takes a time that a lookup gave."""
    first, last = clock.eras[0], clock.eras[-1]
    if len(clock.eras) > 1 and (before_boot or not last.clock and time - last.offset <= first.until):
        return min(time - first.offset, first.until)
    return time - last.offset


def take_later(clock: Timeline, sandbox: Tracked, found: Found) -> None:
    """Takes the events that overtook a change before the tracker began, in place of its guess at them."""
    if not (later := found.later):
        return
    until, guessed, sandbox.sized = clock.eras[-1].until, sandbox.sized, []
    times = [time for given, before_boot in later.strides for at in given if (time := steady_of(clock, at, before_boot)) <= until]
    for time in times:
        sandbox.add_sized(time)
    change = steady_of(clock, found.time, found.before_boot)
    if sandbox.listed > change and sandbox.sized_after(sandbox.listed - 1, 1) != [sandbox.listed]:  # it is a copy, and lists what its original saved
        until = change
    kept = [Stride(own.first, min(own.last, change - (change - own.first) % max(own.step, 1)), own.step) for own in guessed if own.first <= change]
    sandbox.sized = kept + sandbox.sized + [Stride(following[0], own.last, own.step) for own in guessed if (following := own.after(until))]
    last = times[-1] if times else 0
    sandbox.listed, sandbox.lease = max(sandbox.listed, last), max(sandbox.lease, later.lease)
    if later.taken:
        sandbox.woken = max(sandbox.woken, last)
