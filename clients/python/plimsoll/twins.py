"""Finds meters that only a coarse time makes equal. The agent would take the second for a repeat, and bill one."""

from collections import OrderedDict
from collections.abc import Hashable

from .change import Change
from .events import micros
from .transport import Error

_WITHIN = 1  # seconds for which a meter is remembered. An equal meter that comes later is taken for a repeat.


class RecentMeters:
    """The meters that were recorded lately with a time in whole milliseconds."""

    def __init__(self) -> None:
        self._first: OrderedDict[Hashable, tuple[Change, float]] = OrderedDict()

    def admit(self, change: Change, now: float) -> None:
        """Raises Error for a meter that equals a recent one, unless it is the same object. now is monotonic."""
        if change.step != "meter" or not change.meters or micros(change.at) % 1000:
            return
        while self._first and now - next(iter(self._first.values()))[1] >= _WITHIN:
            self._first.popitem(last=False)
        first, _ = self._first.setdefault(_key(change), (change, now))
        same_reading = change.uptime is not None and change.uptime == first.uptime
        if first is not change and not same_reading:
            raise Error(
                "id_conflict",
                f"{change.name!r} has just had an equal meter with that time, and the two would count as one: date each meter with now()",
            )

    def forget(self, change: Change) -> None:
        """Lets a change be made and given again, after its call has failed."""
        self._first.pop(_key(change), None)


def _key(change: Change) -> Hashable:
    dimensions = None if change.dimensions is None else frozenset(change.dimensions.items())
    return tuple(change.name), change.step, micros(change.at), frozenset(change.meters.items()), dimensions
