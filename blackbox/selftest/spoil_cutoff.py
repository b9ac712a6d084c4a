"""Wrong bills at the cutoff, and the complaint that each must bring."""

from collections.abc import Callable

from blackbox.records import Record, Run
from blackbox.selftest.spoil import bump, events, printed


def passing(f: Run) -> Record:
    """A window that lacks an event of a host that it passed. If it lacked none, some of these faults would be true."""
    times = {(f"cell-{i}", e["host"], e["epoch"], e["seq"]): e["time"] for i, c in enumerate(f) for e in events([c])}

    def lacks_an_event(w: Record) -> bool:
        following = (times.get((p["cell"], p["host"], p["epoch"], p["landed_seq"] + 1)) for p in w["passed"] or ())
        return any(t and t < w["window_end"] for t in following)

    return printed(f, "window", lacks_an_event)


def proven_early(f: Run) -> None:
    w = passing(f)
    w["complete_through"] = w["window_end"]


def bound_too_high(f: Run) -> None:
    w = passing(f)
    for p in w["passed"]:
        p["bound"] = w["window_end"]


def passed_for_nothing(f: Run) -> None:
    passed = passing(f)["passed"]
    passed.append(passed[-1] | {"host": "untouched"})


PLANTS: list[tuple[str, str, Callable[[Run], object]]] = [
    ("a window is proven early", "cutoff: a window lacks an event", proven_early),
    ("a window hides whom it passed", "cutoff: a window is incomplete", lambda f: passing(f).update(passed=[])),
    ("a passed host's bound is too high", "cutoff: a passed host has an event", bound_too_high),
    ("two billers differ", "cutoff: two billers", lambda f: bump(passing(f)["passed"][0], "landed_seq")),
    ("a healthy host is passed", "cutoff: a healthy host", passed_for_nothing),
    ("a window counts a late event twice", "P7 a closed window differs", lambda f: bump(passing(f), "events")),
    (
        "a line at the cutoff is 1 us more than waiting",
        "cutoff: totals differ from waiting",
        lambda f: bump(printed(f, "line", lambda r: r["running_us"]), "running_us"),
    ),
]
