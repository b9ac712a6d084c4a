"""Which sandboxes may be listed as unknown_size because an adopt landed at level 1.

"Deposed stays" in docs/reference/billing-rules.md has two clauses that depend on an adopt's level. Unless a sandbox's
events meet one of them, its stays inherit the same terms at both levels."""

import dataclasses
import itertools

from blackbox.judge.events import TAKES, place
from blackbox.records import Record

SECOND, MARGIN = 10**6, 250_000
TERMS = {"vcpu_milli", "memory_mib", "sizes", "dimensions"}  # but for the lease


@dataclasses.dataclass
class Stay:
    host: tuple[int, str]
    level: int  # at which its first event landed
    repeats: bool  # whether its host still had a stay open
    events: list[Record]  # its take and renews
    stop: Record | None = None

    @property
    def began(self) -> int:
        return place(self.events[0])

    @property
    def last(self) -> int:
        return place(self.events[-1])

    @property
    def take(self) -> str:
        return str(self.events[0]["type"])


def terms(e: Record) -> Record:
    return {k: v for k, v in (e | e.get("values", {})).items() if k in TERMS}


def stays_of(events: list[tuple[int, int, Record]]) -> list[Stay]:
    """From each (cell, level, event) of one sandbox. A renew that rule 2 may ignore begins a stay too."""
    stays: list[Stay] = []
    running: dict[tuple[int, str], Stay] = {}
    for cell, level, e in sorted(events, key=lambda x: place(x[2])):
        host = cell, e["host"]
        if e["type"] in TAKES or e["type"] == "renew" and host not in running:
            running[host] = Stay(host, level, host in running, [e])
            stays.append(running[host])
        elif e["type"] == "renew":
            running[host].events.append(e)
        elif e["type"] in ("hibernate", "reap") and host in running:
            running.pop(host).stop = e
    return stays


def resized_after(stay: Stay, t: int) -> bool:
    known = terms(stay.events[0])
    for renew in stay.events[1:]:
        if place(renew) > t and not terms(renew).items() <= known.items():
            return True
        known |= terms(renew)
    return False


def aborts(old: Stay, adopted: Stay) -> bool:
    """The adopted copy was dropped, and a resize on the old host shows that the move was aborted."""
    if old.host == adopted.host or not adopted.stop or adopted.stop["type"] != "reap":
        return False
    reaped = place(adopted.stop)
    return old.last > max(adopted.began, reaped - MARGIN) and resized_after(old, min(adopted.began + MARGIN, reaped))


def is_next_life(old: Stay, adopted: Stay, stays: list[Stay]) -> bool:
    """A claim came just after a stay that seems to depose it, but an adopt and its stop had ended that stay's life."""
    if old.take != "claim" or not adopted.stop or adopted.began > old.began - MARGIN or place(adopted.stop) > old.began:
        return False
    return any(
        new.host not in (old.host, adopted.host) and old.began - SECOND <= new.began and new.last <= adopted.began
        for new in stays
    )


def may_inherit_otherwise(events: list[tuple[int, int, Record]], start: int, end: int) -> bool:
    """Whether a stay that began in that window, and gave only some terms, can have them from a stay that level 1 deposes."""
    stays = stays_of(events)
    heirs = [
        s
        for s in stays
        if start <= s.began < end and (s.take != "claim" or s.repeats) and terms(s.events[0]).keys() < TERMS
    ]
    for old, adopted in itertools.permutations(stays, 2):
        if adopted.take != "adopt" or adopted.level != 1:
            continue
        if old.stop and old.stop["type"] == "hibernate":  # such a stay is never deposed
            continue
        if aborts(old, adopted) or is_next_life(old, adopted, stays):
            if any(s is not old and s is not adopted and s.began >= adopted.began for s in heirs):
                return True
    return False
