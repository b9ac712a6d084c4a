"""Wrong amendments and sums, and the complaint that each must bring."""

from collections.abc import Callable
from operator import itemgetter

from blackbox.judge.check import negated
from blackbox.records import Record, Run, micros, rfc3339
from blackbox.selftest.spoil import bump, middle, printed, unbill


def lists(f: Run) -> list[list[Record]]:
    """Each replica's amendments."""
    return [r["kept"] for name, rs in f[0].items() if name.startswith("final-") for r in rs if r["k"] == "amendments"]


def kept_again(f: Run, field: str) -> None:
    """An undo, or a void that stands, is also kept under a second id."""
    for kept in lists(f):
        undone = {a.get("undoes") for a in kept}
        kept.append(next(a for a in kept if a.get(field) and a["id"] not in undone) | {"id": "again"})


def miscounted(f: Run, void: bool) -> None:
    """Every void, or every other amendment, is 1 us off in the cell."""
    for a in (a for kept in lists(f) for a in kept if ("void" in a) == void):
        bump(a["changes"][0]["lines"][0], "running_us")


def postponed(f: Run) -> None:
    for kept in lists(f):
        kept[0]["due"] = rfc3339(2**52)


def misbilled(f: Run, again: bool) -> None:
    """A row has a credit twice, or not at all."""
    credit = printed(f, "amendment", lambda r: r["tenant"] in ("t0", "t1") and not r["undoes"])
    f[0]["bills-biller-a"].append({"k": "line", "r": credit if again else negated(credit)})


def try_again(f: Run, **fields: object) -> Record:
    """Adds a try of the last order that was saved, and returns it."""
    last = max((r for r in f[0]["ops"] if r["k"] == "adjust" and r["rc"] == 0), key=itemgetter("t"))
    f[0]["ops"].append(again := last | {"t0": last["t"] + 1, "t": last["t"] + 2} | fields)
    return again


def reused(f: Run) -> None:
    again = try_again(f)
    again["order"] = again["order"] | {"tenant": "another"}


def a_sum(f: Run, *flags: str) -> Record:
    return middle(f[0]["sums-biller-a"], lambda r: r["k"] == "sum" and r["printed"] and set(r["flags"]) == set(flags))


def used_as_billed(f: Run) -> None:
    for r in f[0]["sums-biller-a"]:
        if r["k"] == "sum" and "--as-used" not in r["flags"]:
            r["flags"].append("--as-used")


def proven_too_far(f: Run) -> None:
    first = a_sum(f)["printed"][0]
    first["complete_through"] = rfc3339(micros(first["complete_through"]) + 2 * 10**6)


def day_lacks_a_line(f: Run) -> None:
    replies = [r["reply"] for r in f[0]["sums-biller-a"] if r["k"] == "days" and r["s"] == 200]
    middle(replies, lambda r: r["tenant"] == "t0" and r["closed"]["running_us"])["days"][0]["total"]["lines"].clear()


PLANTS: list[tuple[str, str, Callable[[Run], object]]] = [
    ("a confirmed amendment is lost", "amendments: one is lost", lambda f: [kept.pop() for kept in lists(f)]),
    ("a replica lacks an amendment", "amendments: two replicas", lambda f: lists(f)[0].pop()),
    ("rival undos both count", "amendments: one is kept or undone twice", lambda f: kept_again(f, "undoes")),
    ("rival voids both count", "amendments: two voids", lambda f: kept_again(f, "void")),
    ("a void is 1 us off", "amendments: one has the wrong amounts", lambda f: miscounted(f, void=True)),
    ("a credit is 1 us off", "amendments: one has the wrong amounts", lambda f: miscounted(f, void=False)),
    ("an amendment waits for years", "amendments: one is not on the next", postponed),
    ("an id is taken for another order", "amendments: an id was accepted", reused),
    ("a repeat is refused", "amendments: a repeat", lambda f: try_again(f, rc=1, refused=True)),
    ("a biller omits an amendment", "amendments: a biller lists", lambda f: unbill(f, printed(f, "amendment"))),
    ("a takeover bills a credit again", "rules: a row", lambda f: misbilled(f, again=True)),
    ("a bill lacks a credit", "rules: a row", lambda f: misbilled(f, again=False)),
    ("a sum is 1 us off", "sums: one differs", lambda f: bump(a_sum(f)["printed"][0], "running_us")),
    ("a sum lacks a line", "sums: one differs", lambda f: a_sum(f, "--lines")["printed"].pop()),
    ("--as-used moves no adjustment", "sums: one differs", used_as_billed),
    ("a sum is proven too far", "sums: complete_through", proven_too_far),
    ("a day lacks its lines", "sums: the days differ", day_lacks_a_line),
]
