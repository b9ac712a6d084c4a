"""Reads the wall clock together with the kernel's uptime, which is the same in every time namespace."""

import contextlib
import time
from pathlib import Path
from typing import NamedTuple

_LONGEST_READING = 2_000_000  # nanoseconds. A longer pause between the two clocks' readings would look like a step.


class _Boot(NamedTuple):
    """What /proc said of this process. The numbers are nanoseconds."""

    id: str
    lead: int  # of this namespace's boot-time clock over the kernel's
    wall_offset: int  # the wall clock less the namespace's clock at that time


_boot: _Boot | None = None


def _read_boot(wall_offset: int) -> _Boot:
    lead = 0
    with contextlib.suppress(FileNotFoundError):  # the kernel has no time namespaces
        for name, seconds, nanoseconds in map(str.split, Path("/proc/self/timens_offsets").read_text().splitlines()):
            if name == "boottime":
                lead = int(seconds) * 10**9 + int(nanoseconds)
    return _Boot(Path("/proc/sys/kernel/random/boot_id").read_text().strip(), lead, wall_offset)


def read() -> tuple[int, tuple[str, int]]:
    """Returns the wall clock, and the boot's id and uptime, in nanoseconds. Only the first call needs a free descriptor."""
    global _boot
    while True:
        began, wall, elapsed = time.clock_gettime_ns(time.CLOCK_BOOTTIME), time.time_ns(), time.clock_gettime_ns(time.CLOCK_BOOTTIME)
        if elapsed - began < _LONGEST_READING:
            break
    if _boot is None:
        _boot = _read_boot(wall - elapsed)
    elif abs(wall - elapsed - _boot.wall_offset) > 2 * _LONGEST_READING:  # the process may have been restored in another namespace
        with contextlib.suppress(OSError):
            _boot = _read_boot(wall - elapsed)
    return wall, (_boot.id, elapsed - _boot.lead)
