"""When a Tracker asks about each sandbox. Times are seconds of the monotonic clock."""

import itertools
from collections.abc import Callable
from dataclasses import dataclass, field

from .events import Name

_MAX_SWEEP = 1000  # so that a sweep fits in one request


@dataclass(eq=False)
class _Sweep:
    due: float
    names: dict[Name, None] = field(default_factory=dict)


class Schedule:
    """Groups sandboxes in sweeps, so that each group is asked about at one moment and renewed in one request.

    1. A sandbox joins a sweep that has room, and so is first due within a period.
    2. A new sweep is first due after a random half to whole period, which keeps hosts that started together apart.
    3. A sweep is due again a period after it was due, however late it ran, so hosts that were paused together stay apart.
    4. A sweep that has just run joins another if both fit in one, and the other is at least half a period away.
    """

    def __init__(self, period: float, jitter: Callable[[], float]) -> None:
        """jitter returns a random number from 0 to 1."""
        self._period = period
        self._jitter = jitter
        self._sweeps: list[_Sweep] = []
        self._sweep_of: dict[Name, _Sweep] = {}
        self._at_once: dict[Name, None] = {}

    def __contains__(self, name: Name) -> bool:
        return name in self._sweep_of or name in self._at_once

    def add(self, name: Name, now: float) -> None:
        """Makes a sandbox due within a period, and in every period after that."""
        if name in self._sweep_of:
            return
        sweep = self._with_room(1, now)
        if not sweep:
            sweep = _Sweep(now + self._period * (1 - self._jitter() / 2))
            self._sweeps.append(sweep)
        self._join(sweep, name)

    def hurry(self, name: Name) -> None:
        """Makes a sandbox due at once, and in every period after that."""
        self._at_once[name] = None

    def hurry_all(self) -> None:
        self._at_once.update(dict.fromkeys(self._sweep_of))

    def remove(self, name: Name) -> None:
        self._at_once.pop(name, None)
        if sweep := self._sweep_of.pop(name, None):
            del sweep.names[name]

    def take(self, now: float, limit: int) -> list[Name]:
        """Returns up to limit sandboxes that are due."""
        for sweep in sorted((sweep for sweep in self._sweeps if sweep.due <= now), key=lambda sweep: sweep.due):
            if len(self._at_once) < limit:
                self._run(sweep, now)
        names = list(itertools.islice(self._at_once, limit))
        for name in names:
            del self._at_once[name]
            self.add(name, now)
        return names

    def _run(self, sweep: _Sweep, now: float) -> None:
        self._at_once.update(sweep.names)
        self._sweeps.remove(sweep)
        if other := self._with_room(len(sweep.names), now + self._period / 2):
            for name in sweep.names:
                self._join(other, name)
        elif sweep.names:
            sweep.due += self._period * (1 + (now - sweep.due) // self._period)
            self._sweeps.append(sweep)

    def _with_room(self, count: int, not_before: float) -> _Sweep | None:
        return next((sweep for sweep in reversed(self._sweeps) if sweep.due >= not_before and len(sweep.names) + count <= _MAX_SWEEP), None)

    def _join(self, sweep: _Sweep, name: Name) -> None:
        sweep.names[name] = None
        self._sweep_of[name] = sweep
