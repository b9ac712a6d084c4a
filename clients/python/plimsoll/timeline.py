"""Converts between the wall clock and the steady one, as host/timeline.go does. Times are microseconds."""

import time
from dataclasses import dataclass
from typing import NamedTuple

SECOND = 1_000_000
CLOCK_SLACK = SECOND  # two clocks that are this close are the same one
MAX_PROMPT = 5 * SECOND  # how far from the present a change may be dated, and be taken at its word though it was moved
_LEAST_STEP = 100_000  # a smaller jump of the wall clock is ignored
_MAX_SPANS = 64


class Reading(NamedTuple):
    """Both of a process's clocks. The steady one starts at the wall clock's time, and never steps."""

    wall: int
    steady: int


class Clock:
    """Its steady time leaves out a suspension, in which nothing runs."""

    def __init__(self) -> None:
        self._offset = 0
        first = self.read()
        self._offset = first.wall - first.steady

    def read(self) -> Reading:
        while True:
            steady, wall = time.monotonic_ns() // 1000, time.time_ns() // 1000
            if time.monotonic_ns() // 1000 - steady < _LEAST_STEP // 10:  # or else the thread may have waited between the two
                return Reading(wall, steady + self._offset)


@dataclass
class Span:
    """Steady time in which the wall clock did not step. Neighbours overlap by the time between two readings."""

    start: int
    end: int
    shown: int  # the wall clock less the steady one
    offset: int  # the same, or what it was before and after, if the wall clock came back to that
    known: bool = False  # the journal has answered in it, and so can correct its times


class Basis(NamedTuple):
    """By which clock an event is dated. The default is the wall clock."""

    by_journal: bool = False
    clock: str = ""  # which of the journal's, if it has not been checked


class Era(NamedTuple):
    """Steady time from before the tracker, whose events are dated by the journal's clock."""

    until: int
    offset: int
    clock: str = ""


class Timeline:
    """Events are dated by the wall clock, and time is counted by the steady one. It does not know which wall
    clock was right: the journal corrects one that was not."""

    def __init__(self, now: Reading) -> None:
        offset = now.wall - now.steady
        self.spans = [Span(0, 0, offset, offset)]  # oldest first; the first reaches back for ever
        self.eras: list[Era] = []  # oldest first
        self.now = 0
        self.observe(now)

    def observe(self, now: Reading) -> None:
        offset = now.wall - now.steady
        if abs(offset - self.spans[-1].shown) > _LEAST_STEP:
            self.spans[-1].end = now.steady
            again = False  # the journal may have been down ever since this clock was first shown
            for span in self.spans:
                if abs(offset - span.shown) <= CLOCK_SLACK:
                    span.offset, again = span.shown, True
                elif again and not span.known:
                    span.offset = offset
            self.spans = [*self.spans, Span(self.now, 0, offset, offset)][-_MAX_SPANS:]
            self.spans[0].start = 0
        self.now = now.steady
        self.spans[-1].end = self.now + CLOCK_SLACK

    def answered(self) -> None:
        """Notes that the journal has seen the present wall clock."""
        self.spans[-1].known = True

    def journal_offset(self, given: int, asked: int) -> int:
        """The journal's clock less the steady one, from a time that it gave after asked."""
        wall = self.spans[-1].shown
        return wall if not given or asked - CLOCK_SLACK <= given - wall <= self.now + CLOCK_SLACK else given - self.now

    def set_past(self, offset: int, began: int) -> None:
        """Dates all that came before the first reading by another clock."""
        if offset != self.spans[0].shown:
            self.spans[0].start = began
            self.spans.insert(0, Span(0, began, offset, offset))

    def date(self, steady: int) -> tuple[int, Basis]:
        """An event's time for a steady one, and the clock that it is by."""
        for era in self.eras:
            if steady <= era.until:
                return steady + era.offset, Basis(True, era.clock)
        return steady + next((span for span in reversed(self.spans) if span.start < steady), self.spans[0]).offset, Basis()

    def locate(self, at: int, least: int = 0) -> tuple[int, int]:
        """The steady time at which the wall clock showed at, and the time that an event of then is given.
        It prefers one that is not before least."""
        if found := self._within(at, least):
            return found
        for span in reversed(self.spans):  # that clock may have been in use before it was seen
            if least and least <= at - span.shown <= self.now:
                return at - span.shown, at
        return self._within(at, 0) or (at - self.spans[-1].shown, at)

    def _within(self, at: int, least: int) -> tuple[int, int] | None:
        for span in reversed(self.spans):
            if max(span.start, least) <= at - span.shown <= span.end:
                return at - span.shown, at - span.shown + span.offset
        return None
