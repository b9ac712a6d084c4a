"""Finds meters that only a coarse time makes equal. The agent would take the second for a repeat, and bill one."""

from collections import OrderedDict
from collections.abc import Hashable

from .change import RESIDUES, Change
from .events import micros
from .transport import Error

_REMEMBERED = 1 << 15  # meters. An equal meter that comes after so many others is taken for a repeat.


class RecentMeters:
    """The last meters that had nothing to tell them apart but a time in whole milliseconds."""

    def __init__(self) -> None:
        self._equals: OrderedDict[Hashable, dict[int | None, Change]] = OrderedDict()  # each by its reading

    def admit(self, change: Change) -> None:
        """Raises Error for a meter that equals a recent one, unless it is the same object."""
        if change.step != "meter" or not change.meters or change.id or micros(change.at) % 1000:
            return
        equals, reading = self._equals.setdefault(_key(change), {}), _reading(change)
        only_one_has_a_reading = bool(equals) and (reading is None) != (None in equals)  # the agent takes those two for one
        if only_one_has_a_reading or equals.setdefault(reading, change) is not change:
            raise Error(
                "id_conflict",
                f"{change.name!r}: an equal meter with that time was recorded before. If this is the same usage, nothing more is needed. "
                "If it is new, give it an id, as the time is too coarse to tell the two apart",
            )
        if len(self._equals) > _REMEMBERED:
            self._equals.popitem(last=False)

    def forget(self, change: Change) -> None:
        """Lets a change be made and given again, after its call has failed."""
        self._equals.get(_key(change), {}).pop(_reading(change), None)


def _reading(change: Change) -> int | None:
    """What the agent compares of an uptime: only the remainder, which all of a thread's uptimes share."""
    elapsed = round(change.uptime[1]) if change.uptime and not change.uptime_deduced else 0
    return elapsed % RESIDUES if elapsed > 0 and elapsed % 10 else None


def _key(change: Change) -> Hashable:
    dimensions = None if change.dimensions is None else frozenset(change.dimensions.items())
    return tuple(change.name), change.step, micros(change.at), frozenset(change.meters.items()), dimensions
