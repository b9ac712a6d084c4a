"""Finds meters that only a coarse time makes equal. The agent would take the second for a repeat, and bill one."""

from collections import OrderedDict
from collections.abc import Hashable

from .change import Change
from .events import micros
from .transport import Error

_REMEMBERED = 1 << 15  # meters. An equal meter that comes after so many others is taken for a repeat.


class RecentMeters:
    """The last meters that had nothing to tell them apart but a time in whole milliseconds."""

    def __init__(self) -> None:
        self._first: OrderedDict[Hashable, Change] = OrderedDict()

    def admit(self, change: Change) -> None:
        """Raises Error for a meter that equals a recent one, unless it is the same object."""
        told_apart = change.id or change.uptime and change.uptime[1] % 10
        if change.step != "meter" or not change.meters or told_apart or micros(change.at) % 1000:
            return
        if self._first.setdefault(_key(change), change) is not change:
            raise Error(
                "id_conflict",
                f"{change.name!r}: an equal meter with that time was recorded before. If this is the same usage, nothing more is needed. "
                "If it is new, give it an id, as the time is too coarse to tell the two apart",
            )
        if len(self._first) > _REMEMBERED:
            self._first.popitem(last=False)

    def forget(self, change: Change) -> None:
        """Lets a change be made and given again, after its call has failed."""
        self._first.pop(_key(change), None)


def _key(change: Change) -> Hashable:
    dimensions = None if change.dimensions is None else frozenset(change.dimensions.items())
    return tuple(change.name), change.step, micros(change.at), frozenset(change.meters.items()), dimensions
