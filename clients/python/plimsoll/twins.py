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
        self._first: OrderedDict[Hashable, Change] = OrderedDict()

    def admit(self, change: Change) -> None:
        """Raises Error for a meter that equals a recent one, unless it is the same object or has the same uptime."""
        if change.step != "meter" or not change.meters or change.id or micros(change.at) % 1000:
            return
        first, uptime = self._first.setdefault(_key(change), change), _exact_uptime(change)
        if first is not change and (uptime is None or uptime != _exact_uptime(first)):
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


def _exact_uptime(change: Change) -> int | None:
    elapsed = round(change.uptime[1]) if change.uptime else 0
    return elapsed if elapsed % 10 else None


def _key(change: Change) -> Hashable:
    """What the agent compares. Of an uptime that is only the remainder, which all of a thread's uptimes share."""
    uptime = _exact_uptime(change)
    dimensions = None if change.dimensions is None else frozenset(change.dimensions.items())
    return tuple(change.name), change.step, micros(change.at), frozenset(change.meters.items()), dimensions, uptime and uptime % RESIDUES
