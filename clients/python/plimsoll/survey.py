"""Asks the agent what a tracker must know at its start, as survey in host/history.go does."""

import itertools
import math
import time

from .agent import Agent
from .events import Event, Found, Listing
from .history import steady
from .lifecycle import Lifecycles
from .timeline import CLOCK_SLACK, Clock
from .transport import RETRY_PAUSE, Error

MAX_SEND = 200  # events in one request, which is halved if it is too large
_MAX_SURVEYS = 3  # how often a history is looked up while something else changes the list
_RECALL_WAIT = 2  # seconds for a journal that may be a copy to bring its list up to date
_LASTING = ("forbidden", "not_found", "invalid", "too_large")  # trying again is no use


def survey(cycles: Lifecycles, agent: Agent, clock: Clock, timeout: float | None) -> None:
    """It gives up once the agent has failed for that long."""
    began = time.monotonic()
    while True:
        try:
            while _may_change(agent.listing()) and time.monotonic() < began + _RECALL_WAIT:
                time.sleep(RETRY_PAUSE)
            return _survey(cycles, agent, clock)
        except Error as failure:
            if failure.code in _LASTING or time.monotonic() > began + (math.inf if timeout is None else timeout):
                raise
        time.sleep(RETRY_PAUSE)


def _may_change(listing: Listing) -> bool:
    """Whether the cell may be about to correct a list. An image of a disk looks like a reboot until then."""
    return listing.get("behind", False) or listing.get("unchecked", False) and any("ended" in listed for listed in listing["sandboxes"])


def look_up(agent: Agent, events: list[Event]) -> list[Found]:
    try:
        return agent.lookup(events)
    except Error as refusal:
        if refusal.code != "too_large" or len(events) == 1:
            raise
    return look_up(agent, events[:len(events) // 2]) + look_up(agent, events[len(events) // 2:])


def _survey(cycles: Lifecycles, agent: Agent, clock: Clock) -> None:
    """It asks again if the list changes meanwhile, as when the clock is corrected, or an append was under way when the last daemon died."""
    def ask() -> tuple[Listing, int, int]:
        cycles.clock.observe(clock.read())
        asked, listing = cycles.clock.now, agent.listing()
        cycles.clock.observe(clock.read())
        return listing, asked, cycles.clock.journal_offset(steady(listing.get("time")), asked)

    listing, asked, offset = ask()
    found: list[Found] | None = None
    for _ in range(_MAX_SURVEYS if "max_late_ms" in listing else 0):  # an agent of 0.2 has no lookup
        found, questions = [], cycles.questions()
        while events := list(itertools.islice(questions, MAX_SEND)):
            found += look_up(agent, events)
        before, was = listing, offset
        listing, asked, offset = ask()
        if abs(offset - was) <= CLOCK_SLACK and all(listing.get(key) == before.get(key) for key in ("unchecked", "behind", "sandboxes")):
            break
    cycles.reconcile(listing, asked, found)
