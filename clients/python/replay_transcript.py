"""Run by host's TestPythonMakesTheSameEvents. It tells the Python tracker's core all that the Go one was told,
and fails at the first answer that differs."""

import json
import sys
from collections.abc import Iterable
from datetime import datetime
from typing import Any

from plimsoll import Change, Error, Name, Size
from plimsoll.events import Event, Found, Saved, micros
from plimsoll.lifecycle import Lifecycles, answer, events_of, failed
from plimsoll.state import Planned
from plimsoll.timeline import Reading, Timeline


def name_of(given: dict[str, Any]) -> Name:
    return Name(given["tenant"], given["sandbox"])


def change_of(given: dict[str, Any]) -> Change:
    size = Size(given.get("vcpu_milli", 0), given.get("memory_mib", 0))
    return Change(name_of(given), given["step"], datetime.fromisoformat(given["at"]), size, given.get("meters", {}))


def is_refused(cycles: Lifecycles, change: Change) -> bool:
    try:
        cycles.record(change)
    except Error:
        return True
    return False


def describe(event: Event) -> list[object]:
    time = micros(event["time"]) if "time" in event else 0
    return [event["id"], event["type"], event["sandbox"], time, event.get("values", {}), "plimsoll.assumed" in event.get("labels", {})]


def replay(lines: Iterable[str]) -> int:
    """Returns how many events were compared."""
    cycles: Lifecycles
    steps: list[Planned] = []
    compared = 0
    for number, line in enumerate(lines, 1):
        got: object = None
        want: object = None
        match json.loads(line):
            case ["track", lease, now, history, want]:
                cycles = Lifecycles(lease, Timeline(Reading(now, now)), map(change_of, history or []))
                got = list(map(describe, cycles.questions()))
            case ["reconcile", listing, found]:
                cycles.reconcile(listing, cycles.clock.now, None if found is None else list(map(Found.of, found)))
            case ["observe", wall, steady]:
                cycles.clock.observe(Reading(micros(wall), micros(steady)))
            case ["record", change, want]:
                got = is_refused(cycles, change_of(change))
            case ["told", limit, want, found]:
                got = list(map(describe, cycles.late_questions(limit)))
                cycles.told(len(found), list(map(Found.of, found)), cycles.clock.now)
            case ["due", names]:
                got, want = sorted(cycles.due()), [name_of(name) for name in names or []]
            case ["heard", name, asked, alive]:
                cycles.heard(name_of(name), micros(asked), alive)
            case ["relist", listing]:
                cycles.relist(listing, cycles.clock.now)
            case ["plan", limit, events, by_journal, clock]:
                steps = cycles.plan(limit)
                got = list(map(describe, events_of(steps))), [step.basis for step in steps]
                want = events, [(by_journal, clock)] * len(steps)
                compared += len(steps)
            case ["saved", results]:
                answer(steps, [Saved(micros(saved["time"]), saved["moved"], saved["duplicate"]) for saved in results])
            case ["refused", code]:
                answer(steps, Error(code, "refused"))
            case ["failed"]:
                failed(steps)
            case _:
                sys.exit(f"line {number} is not understood: {line}")
        if got != want:
            sys.exit(f"at line {number}, Python gives\n{got}\nand Go gave\n{want}")
    return compared


if __name__ == "__main__" and not replay(sys.stdin):
    sys.exit("no event was compared")
