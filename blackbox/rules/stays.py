"""Rules 1, 2 and 9: the order of one name's events, and the stays that they form."""

from __future__ import annotations

import dataclasses

from blackbox.judge.events import TAKES, place
from blackbox.records import Record, micros

SECOND = 10**6  # within which two hosts' events may be in either order
MARGIN = SECOND // 4
HOUR = 3600 * SECOND  # the lease that is assumed
SIZES = ("vcpu_milli", "memory_mib")
NUMBERS = ("lease_ms", *SIZES)  # the terms among an event's values
SETS = ("sizes", "dimensions")


class Event:
    """An event of the log, as the rules see it."""

    def __init__(self, cell: int, landed: Record, level: int = 3) -> None:
        values = {name: int(amount) for name, amount in landed.get("values", {}).items()}
        self.cell, self.host = cell, (cell, landed["host"])
        self.level = level  # at which it landed
        self.type: str = landed["type"]
        self.epoch: int = landed["epoch"]
        self.seq: int = landed["seq"]
        self.time: int = landed["t"]
        self.at = place(landed)
        self.order = (self.at, landed["host"], cell, self.epoch, self.seq)
        self.takes, self.stops = self.type in TAKES, self.type in ("hibernate", "reap")
        self.terms: Record = {k: v for k, v in values.items() if k in NUMBERS} | {k: landed[k] for k in SETS if k in landed}
        self.meters = {k: v for k, v in values.items() if k not in NUMBERS}
        self.assumed = "plimsoll.assumed" in landed.get("labels", {})
        self.down = micros(landed["down"]) if "down" in landed else None

    @property
    def only_carries_meters(self) -> bool:
        return self.type == "renew" and bool(self.meters) and not self.terms


@dataclasses.dataclass(eq=False)
class Stay:
    events: list[Event]  # a take or a renew, and then renews
    follows: Stay | None = None  # the stay that its host had open
    unbegun: bool = False  # it began with a renew, on a host with no earlier stop
    stop: Event | None = None
    fresh: bool = False  # it began with a claim that is no repeat

    @property
    def first(self) -> Event:
        return self.events[0]

    @property
    def last(self) -> Event:
        return self.events[-1]

    @property
    def final(self) -> Event:
        return self.stop or self.last

    @property
    def is_repeat(self) -> bool:
        return self.first.type == "claim" and not self.fresh

    @property
    def adopted(self) -> bool:
        """Whether it began with an adopt, or repeats a stay that did."""
        return self.first.type == "adopt" or self.is_repeat and self.follows is not None and self.follows.adopted

    def ends_in(self, kind: str) -> bool:
        return self.stop is not None and self.stop.type == kind

    def stopped_by(self, at: int) -> bool:
        return self.stop is not None and self.stop.at <= at

    def is_past(self, e: Event) -> bool:
        """Whether it began 250 ms or more before an event, and stopped before it."""
        return self.first.at <= e.at - MARGIN and self.stopped_by(e.at - 1)

    def leaves(self, take: Event) -> bool:
        """Whether it leaves a sandbox for a take."""
        return not self.stopped_by(take.at - SECOND) or take.type == "wake" and self.ends_in("hibernate")

    def dropped_for(self, old: Stay) -> bool:
        """Whether the copy that it adopted was reaped, while an old stay went on renewing."""
        renew = old.last
        reaped_at_once = self.ends_in("reap") and self.final.at < renew.at + MARGIN
        return renew.type == "renew" and renew.at > self.first.at and reaped_at_once

    def outlasts(self, old: Stay) -> bool:
        return self.last.at >= old.last.at + SECOND or self.ends_in("hibernate")


def took_over(new: Event, old: Event) -> bool:
    """Whether `new` is a take after `old`. Within a second of each other, a claim is never the later."""
    if new.type == "claim":
        return new.at > old.at + SECOND
    return new.takes and new.at > old.at - SECOND * (old.type == "claim")


def without_disproved(events: list[Event]) -> list[Event]:
    """Rule 9. It leaves out each assumed stop that another journal of its host has run on through."""
    kept, last = [], dict[object, Event]()
    for i, e in enumerate(events):
        before = last.get(e.host)
        if e.assumed and e.stops and before and not before.stops:
            after = next((later for later in events[i + 1 :] if later.host == e.host), None)
            lease_end = before.at + 1000 * before.terms.get("lease_ms", 0)
            if after and not after.takes and after.epoch != e.epoch and e.at < after.at <= lease_end:
                continue
        kept.append(e)
        last[e.host] = e
    return kept


def reboots_notes(events: list[Event]) -> dict[Event, Event]:
    """For rule 5: the first reboot's note that bears on each event."""
    notes, last = dict[Event, Event](), dict[object, Event]()
    for e in events:
        if e.type != "note":
            last[e.host] = e
        elif e.host in last and e.down and last[e.host].at <= e.down:
            notes.setdefault(last[e.host], e)
    return notes


class Stays:
    """Rule 2, on one name's events other than `usage`."""

    def __init__(self, events: list[Event]) -> None:
        events = sorted(events, key=lambda e: e.order)
        self.notes = reboots_notes(events)
        self.events = without_disproved([e for e in events if e.type != "note"])
        self.stays: list[Stay] = []
        self.began: dict[Event, Event] = {}  # for each stop, the event that began its host's last stay
        self.collected: list[Event] = []  # the reaps by hosts that had already reaped
        for host in {e.host for e in self.events}:
            self._add_host([e for e in self.events if e.host == host])
        self.stays.sort(key=lambda s: s.first.order)

    def _add_host(self, events: list[Event]) -> None:
        running: Stay | None = None
        latest: Stay | None = None
        stop: Event | None = None
        strays: list[Event] = []
        for e in events:
            if e.stops:
                if running:
                    running.stop = e
                elif e.type == "reap" and stop and stop.type == "reap":
                    self.collected.append(e)
                if latest:
                    self.began[e] = latest.first
                running, stop, strays = None, e, []
            elif e.takes:
                running = latest = Stay([e], follows=running)
                self.stays.append(running)
            elif running:
                running.events.append(e)
            elif not e.only_carries_meters and (not stop or e.at > stop.at + SECOND):
                strays = [stray for stray in strays if e.at <= stray.at + HOUR] + [e]
                if not stop or e.at > strays[0].at + SECOND:
                    running = latest = Stay(strays, unbegun=not stop)
                    self.stays.append(running)
