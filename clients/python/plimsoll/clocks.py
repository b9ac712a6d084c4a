"""What the wall clock has shown, so that a change keeps its true time although the agent never saw that clock."""

import time
from collections import deque
from dataclasses import dataclass
from datetime import UTC, datetime

from . import kernel
from .change import Uptime, now

_LEAST_STEP = 100_000_000  # the smallest jump of the wall clock that counts as a step, in nanoseconds
_MAX_SPANS = 64


@dataclass
class _Span:
    """A stretch of the boot-time clock in which the wall clock did not step. All numbers are nanoseconds."""

    offset: int  # the wall clock less the boot-time clock
    first: int
    last: int


class Clocks:
    """Follows the steps of the wall clock. The caller must lock."""

    def __init__(self) -> None:
        self._spans: deque[_Span] = deque(maxlen=_MAX_SPANS)
        try:
            self.boot_id = now()[1].boot_id if hasattr(time, "CLOCK_BOOTTIME") else ""
        except OSError:  # there is no /proc
            self.boot_id = ""

    def read(self) -> tuple[datetime, Uptime | None]:
        """Is now, on any system. It needs no lock."""
        return now() if self.boot_id else (datetime.now(UTC), None)

    def look(self) -> None:
        if self.boot_id:
            wall, (_, elapsed) = kernel.read()
            self.note(wall, elapsed)

    def note(self, wall: int, elapsed: int) -> None:
        """Takes a reading of the wall clock and the boot-time clock."""
        offset, present = wall - elapsed, self._spans[-1] if self._spans else None
        if present and abs(offset - present.offset) <= _LEAST_STEP:
            present.offset, present.last = offset, elapsed
        elif present:  # nothing says when the clock stepped, so the two spans overlap
            self._spans.append(_Span(offset, present.last, elapsed))
            present.last = elapsed
        else:
            self._spans.append(_Span(offset, elapsed, elapsed))

    def uptime_at(self, wall: int, boot_id: str) -> Uptime | None:
        """Returns when the wall clock last showed a time, which is the reading that a journal would choose.

        It returns None if the clock has never stepped, as the agent then knows as much, or if this machine is not in the given boot.
        """
        if len(self._spans) < 2 or boot_id != self.boot_id:
            return None
        for span in reversed(self._spans):
            if span.first <= wall - span.offset <= span.last:
                return Uptime(boot_id, wall - span.offset)
        return None
