"""Rules 4, 5, 6 and 8: the time that each event covers, and what one name's events come to in each window."""

from __future__ import annotations

import collections
import itertools
from collections.abc import Iterator
from typing import NamedTuple

from blackbox.rules.stays import HOUR, SECOND, SIZES, Event, Stay, took_over
from blackbox.rules.terms import Terms
from blackbox.truth import Line, line

UNLIMITED = 2**64
Usage = collections.Counter[tuple[int, Line, str]]  # by a window's start, dimensions and an amount's name


class Cover(NamedTuple):
    start: int
    end: int
    event: Event


class Charges(Terms):
    def charged(self) -> Iterator[Cover]:
        """Rule 6. Of the related covers of an instant, only that of the stay which began last is charged."""
        covers = [cover for s in self.by_beginning for cover in self._covers(s) if cover.end > cover.start]
        edges = sorted({edge for cover in covers for edge in cover[:2]})
        for start, end in itertools.pairwise(edges):
            running = [cover.event for cover in covers if cover.start <= start and end <= cover.end]
            for i, e in enumerate(running):
                if not any(self.related(later, e) for later in running[i + 1 :]):
                    yield Cover(start, end, e)

    def _covers(self, s: Stay) -> Iterator[Cover]:
        cuts = [e for e in self.events if self.bears_on(s, e) and not self._clears_up(e, s)]
        limit, sleep = self._limit(s, cuts)
        for e, following in zip(s.events, [*s.events[1:], s.stop]):
            end = min(self._cover_end(s, e, following, cuts), self._machine_down(s, e, following))
            if e is s.last:
                end = min(end, limit)
            elif following is s.last and sleep and e.at < sleep.at + SECOND:
                end = min(end, sleep.at)
            goes_on = following and (following.at <= self._lease_end(e) or "lease_ms" not in self.terms[e])
            if (note := self.notes.get(e)) and note.down and not goes_on:
                adopt = self._adopt_after(e, cuts)
                end = min(end, max(note.down, adopt.at if adopt and adopt.at <= min(end, note.at) else 0))
            yield Cover(e.at, end, e)

    def _adopt_after(self, e: Event, cuts: list[Event]) -> Event | None:
        """The first cut after an event, if that is an adopt of its sandbox."""
        later = (cut for cut in cuts if cut.order > e.order)
        first = next((cut for cut in later if not (cut.stops and cut.host != e.host and cut.at < e.at + SECOND)), None)
        return first if first and self.hands_on(first, e) else None

    def _clears_up(self, e: Event, s: Stay) -> bool:
        return e in self.began and e.host != s.first.host and took_over(s.first, self.began[e])

    def _machine_down(self, s: Stay, e: Event, following: Event | None) -> int:
        """When a reboot ended the sandbox, if the stay's next event or the take that ends it is the first to say so."""
        following = following or next((later.first for later in self.stays if later.follows is s), None)
        told = next((x.down for x in reversed(s.events) if x.order <= e.order and x.down), None)
        return following.down if following and following.down and following.down != told else UNLIMITED

    def _lease_end(self, e: Event) -> int:
        lease_ms: int | None = self.terms[e].get("lease_ms")
        return e.at + (HOUR if lease_ms is None else 1000 * max(lease_ms, 0))

    def _cover_end(self, s: Stay, e: Event, following: Event | None, cuts: list[Event]) -> int:
        """Rules 4 and 5. `following` is the stay's next renew or stop."""
        end = self._lease_end(e)
        if following and following.at <= end:
            return following.at
        if following and "lease_ms" not in self.terms[e]:
            return min([following.at] + [cut.at for cut in cuts if cut.at > e.at + SECOND])
        if (adopt := self._adopt_after(e, cuts)) and adopt.at <= end:
            return adopt.at
        stops = (x for x in self.events if x.stops and (x.host, x.epoch) == (e.host, e.epoch))
        if any(stop.seq > e.seq and stop.at < e.at and not self._is_spent(stop, e) for stop in stops):
            return e.at
        reaps = [x for x in self.collected if x.host != e.host and self.related(x, e) and x.at > e.at - SECOND]
        return min([end] + [x.at for x in reaps + [cut for cut in cuts if self._ends_guess(cut, s, e)]])

    def _ends_guess(self, cut: Event, s: Stay, e: Event) -> bool:
        if cut.host == e.host:
            return cut.order > e.order
        return not self._aborts(s, cut) and cut.at > e.at - SECOND * (cut.type != "claim")

    def _is_spent(self, stop: Event, e: Event) -> bool:
        """Whether a stop ended a stay, and its journal has ended another between that and an event."""
        ends = [s.stop for s in self.stays if s.stop and (s.stop.host, s.stop.epoch) == (stop.host, stop.epoch)]
        return stop in ends and any(stop.order < other.order < e.order for other in ends)

    def _aborts(self, s: Stay, adopt: Event) -> bool:
        """Whether a stay takes the sandbox back from another host's adopt."""
        takes_back = s.first.type == adopt.type == "adopt" and adopt.order < s.first.order
        return takes_back and s.follows is not None and self.is_next_take(adopt, s.follows.first, s)

    def _repeated_on(self, s: Stay) -> Stay:
        return next((self._repeated_on(x) for x in self.stays if x.follows is s and x.is_repeat), s)

    def _limit(self, old: Stay, cuts: list[Event]) -> tuple[int, Event | None]:
        """Rule 8: the time that a stay's last event cannot cover beyond, and any hibernate that limits the event before."""
        for new in self.stays:
            adopt = new.first
            if adopt.type != "adopt" or adopt.host == old.first.host or not self.bears_on(old, adopt):
                continue
            long_before, kept = adopt.at <= old.last.at - SECOND, self._repeated_on(new)
            if long_before and not kept.outlasts(old):
                continue
            sleep = kept.stop if long_before and kept.ends_in("hibernate") else None
            if self.is_early(new, old) and not old.ends_in("hibernate"):
                return old.last.at, sleep
            succeeds = took_over(adopt, old.first) and not self.is_early(old, new)
            if new.dropped_for(old) or new.is_past(old.first) or not succeeds:
                continue
            if long_before and not old.ends_in("hibernate"):
                return old.last.at, sleep
            if old.ends_in("reap") and old.final.at >= adopt.at:
                return self._stop_elsewhere(old, new, cuts), None
        return UNLIMITED, None

    def _stop_elsewhere(self, old: Stay, new: Stay, cuts: list[Event]) -> int:
        adopt = new.first
        before = [s for s in self.stays[: self.stays.index(new)] if self.bears_on(s, adopt)]
        of_an_earlier_life = adopt.order < old.first.order and bool(before) and before[-1].leaves(adopt)
        cuts = [x for x in cuts if x.order > adopt.order and not (of_an_earlier_life and x.at <= old.first.at + SECOND)]
        limit = UNLIMITED if new.stop or of_an_earlier_life else self._lease_end(new.last)
        for cut, following in itertools.zip_longest(cuts, cuts[1:]):
            if cut.stops and not (cut.type == "reap" and following and self.hands_on(following, old.first)):
                return min(limit, int(cut.at))
        return limit


def usage(events: list[Event], width: int, end: int) -> Usage:
    """What one name's events come to in each window before `end`."""
    total = Usage()
    charges = Charges([e for e in events if e.type != "usage"])
    for start, until, e in charges.charged():
        terms, until = charges.terms[e], min(until, end)
        rates = {"running_us": 1} | {size + "_us": terms.get(size, 0) for size in SIZES}
        rates |= {"sizes_us." + size: int(amount) for size, amount in terms.get("sizes", {}).items()}
        dimensions = line(terms.get("dimensions"))
        for window in range(start // width * width, until, width):
            ran = min(until, window + width) - max(start, window)
            for amount, rate in rates.items():
                total[window, dimensions, amount] += ran * rate
    for e in events:
        for meter, used in e.meters.items():
            total[e.at // width * width, line(e.terms.get("dimensions")), "values." + meter] += used
    return total
