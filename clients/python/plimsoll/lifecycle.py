"""Turns changes and the passing of time into events, as host/lifecycle.go does. Times are microseconds."""

import collections
import hashlib
import uuid
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from datetime import datetime
from typing import Literal, NamedTuple

from .events import Event, Name, Sandbox, from_micros, micros

Step = Literal["start", "adopt", "wake", "resize", "meter", "hibernate", "end"]

_EVENT_TYPES = {
    "start": "claim", "adopt": "adopt", "wake": "wake", "resize": "renew", "meter": "renew", "hibernate": "hibernate", "end": "reap",
}
_MAX_BACKFILL = 24 * 3600 * 1_000_000  # by default, a journal refuses older events


class Size(NamedTuple):
    """What a sandbox is charged for while it runs."""

    vcpu_milli: int = 0
    memory_mib: int = 0


@dataclass(frozen=True)
class Change:
    """Something that has happened to a sandbox. Its name, step and time identify it, so it is saved once.

    A start, adopt, wake or resize needs the size. meters are amounts used since they were last reported.
    """

    name: Name
    step: Step
    at: datetime
    size: Size = Size()
    meters: Mapping[str, int] = field(default_factory=dict)
    labels: Mapping[str, str] = field(default_factory=dict)

    def __post_init__(self) -> None:
        micros(self.at)  # refuses a time with no zone
        if self.step not in _EVENT_TYPES:
            raise ValueError(f"{self.step!r} is not a step")
        if not all(self.name):
            raise ValueError("a change needs a tenant and a sandbox")
        if self.sizes and (self.size == Size() or any(type(amount) is not int or amount < 0 for amount in self.size)):
            raise ValueError(f"a {self.step} needs the sandbox's size, in whole numbers")
        if self.meters.keys() & {"lease_ms", *Size._fields}:
            raise ValueError("a size or a lease is not a meter")

    @property
    def takes(self) -> bool:
        return self.step in ("start", "adopt", "wake")

    @property
    def stops(self) -> bool:
        return self.step in ("hibernate", "end")

    @property
    def sizes(self) -> bool:
        return self.takes or self.step == "resize"


def _event(name: Name, kind: str, at: int, reason: str) -> Event:
    """An event with an id that any later process works out again."""
    identity = f"{at} {reason} {len(name.tenant.encode())} {name.tenant}{name.sandbox}"
    key = uuid.UUID(bytes=hashlib.sha256(identity.encode()).digest()[:16])
    return {"id": str(key), "type": kind, "tenant": name.tenant, "sandbox": name.sandbox, "time": from_micros(at).isoformat()}


@dataclass
class _Run:
    size: Size
    last: int  # the latest time of any of its events
    last_size: Size  # what the event at that time says


class Lifecycles:
    """Renews fall at fixed steps after a sandbox's last change, so the same history gives the same events."""

    def __init__(self, lease: int) -> None:
        self._lease = lease
        self._interval = lease // 3
        self.running: dict[Name, _Run] = {}
        self.events: list[Event] = []  # made, and not yet taken

    def _terms(self, run: _Run) -> dict[str, int]:
        return {"lease_ms": self._lease // 1000, "vcpu_milli": run.size.vcpu_milli, "memory_mib": run.size.memory_mib}

    def apply(self, change: Change, now: int) -> None:
        """Makes the event for a change, after the renews that lead up to it."""
        at, run = micros(change.at), self.running.get(change.name)
        if run and at > run.last:
            self.renew(change.name, min(at, now), now)
        if not run and change.takes:
            run = self.running[change.name] = _Run(change.size, at, change.size)
        event = _event(change.name, _EVENT_TYPES[change.step], at, change.step)
        event["values"], event["labels"] = dict(change.meters), dict(change.labels)
        if change.stops:
            self.running.pop(change.name, None)
        elif not run:  # a renew would begin a stay
            return
        else:
            if change.sizes:
                run.size = change.size
            if at >= run.last:
                run.last, run.last_size = at, run.size
            event["values"] |= self._terms(run)
        self.events.append(event)

    def due(self, now: int) -> list[Name]:
        """The sandboxes for which renew has something to do."""
        return [name for name, run in self.running.items() if abs(now - run.last) >= self._interval or run.size != run.last_size]

    def renew(self, name: Name, through: int, now: int) -> None:
        """Makes a running sandbox's renews up to a time at which it is known to have run."""
        run = self.running.get(name)
        if not run:
            return
        if run.size != run.last_size:  # a renew overtook a resize, and would undo it
            self._add_renew(name, run, f"resized {now}")
        if run.last - now >= self._interval:  # the clock was set back
            run.last = now
            self._add_renew(name, run, "renew")
        run.last = max(run.last, now - _MAX_BACKFILL)
        while run.last + self._interval <= through:
            run.last += self._interval
            self._add_renew(name, run, "renew")

    def _add_renew(self, name: Name, run: _Run, reason: str) -> None:
        event = _event(name, "renew", run.last, reason)
        event["values"] = self._terms(run)
        self.events.append(event)
        run.last_size = run.size

    def reconcile(self, listed: Iterable[Sandbox], history: Iterable[Change], now: int) -> None:
        """Makes the events that bring the journal's list into line with what really happened."""
        changes: dict[Name, collections.deque[Change]] = collections.defaultdict(collections.deque)
        for change in sorted(history, key=lambda change: micros(change.at)):
            changes[change.name].append(change)
        for sandbox in listed:
            name = Name(sandbox["tenant"], sandbox["sandbox"])
            self._resume(name, sandbox, changes[name], now)
        for rest in changes.values():
            for change in rest:
                self.apply(change, now)

    def _resume(self, name: Name, listed: Sandbox, changes: collections.deque[Change], now: int) -> None:
        """Takes up or ends a run that the journal lists, and leaves the changes that are still to be applied."""
        time = micros(listed["time"])
        ended = micros(listed["ended"]) if "ended" in listed else 0
        saved = Size(int(listed.get("vcpu_milli", 0)), int(listed.get("memory_mib", 0)))
        self.running[name] = _Run(saved, time, saved)
        known = bool(changes) and (micros(changes[0].at) <= time or not changes[0].takes)
        if known and changes[0].takes:  # the list shows that this was saved
            self.running[name].size = changes.popleft().size
        # Nothing that is dated after a reboot can belong to this run, unless it says when the run stopped.
        while known and changes and micros(changes[0].at) <= max(time, ended):
            self.apply(changes.popleft(), now)
        run = self.running.get(name)
        if not run or known and (not ended or changes and changes[0].stops):
            return

        # The run stopped, and nobody knows when: it is charged up to its last evidence.
        stop = _event(name, "reap", run.last, "gone")
        if ended:
            del stop["time"]  # the journal dates it at the reboot
        self.events.append(stop)
        del self.running[name]
        if known and not (changes and changes[0].takes):  # it is said to run, so it was restored
            changes.appendleft(Change(name, "wake", changes[0].at if changes else from_micros(now), run.size))
