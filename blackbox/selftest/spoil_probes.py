"""A wrong outcome for each promise that a probe judges."""

from collections.abc import Callable

from blackbox.judge.probes import RULES
from blackbox.records import Record, Run
from blackbox.selftest.spoil import bump

Change = Callable[[Record], object]


def gives(**fields: object) -> Change:
    return lambda seen: seen.update(fields)


def changes_a_window(seen: Record) -> None:
    seen.update(seen["was"], s=200, digest="0")


# (the probe, the fault, how to plant it in what the probe saw)
WRONG: list[tuple[str, str, Change]] = [
    ("a time past --max-late", "an expired time is saved", gives(s=200)),
    ("a time within --max-late", "a late event never lands", gives(sandbox="absent")),
    ("a time within --grace", "a fresh time is moved", lambda r: r["saved"][0].update(moved=True)),
    (
        "a CloudEvent, sent three times",
        "a CloudEvent is saved again",
        lambda r: bump(r["replies"][1]["saved"][0], "seq"),
    ),
    ("a file with a mistake", "append names another line", gives(said="line 1")),
    ("an oversized event", "an oversized event gets 500", gives(s=500)),
    ("64-bit values", "a value is rounded", lambda r: bump(r["values"], "c", -1)),
    ("another cell's cursor", "a cell takes another's cursor", gives(s=200)),
    ("no TLS off loopback", "plain HTTP is allowed", gives(rc=0)),
    ("a request beyond a role", "a reader fences a host", gives(s=204)),
    ("another site's request", "another site's page is served", gives(s=200)),
    ("a bad URL with a password", "a password is printed", gives(said="me:s3cret")),
    ("wrong usage", "an empty --tenant means every tenant", gives(rc=0)),
    ("appends with no store", "a restarted agent needs the store", lambda r: r["replies"][1].update(s=503)),
    ("a stop after a reboot", "an outage is charged", lambda r: r.update(dead=r["alive"] - 1.1)),
    ("retiring a busy host", "a busy host retires", gives(rc=0)),
    ("an append to a sealed journal", "a sealed journal saves", gives(s=200)),
    ("adopting a live journal or its copy", "a journal in use is adopted", gives(rc=0)),
    ("losing a connected host", "a loss fails only for want of a leader", gives(said="no leader", out="")),
    (
        "damage to a landed record",
        "damage forgets an id",
        lambda r: r["replies"][1]["saved"][0].update(duplicate=False),
    ),
    ("an empty directory", "the watermark passes an old epoch", lambda r: bump(r, "dead", -60)),
    ("many hosts, one unfit", "the other hosts retire", gives(after="")),
    ("a host cut off from the leader", "a host takes 5 s to find a follower", gives(seconds=5)),
    ("the list of hosts", "the list omits an epoch", lambda r: r["hosts"].pop(0)),
    ("the list of hosts", "the list has a stale seq", lambda r: r["hosts"][0].update(landed_seq=0)),
    ("the fleet's status", "the fleet's watermark is no cell's", gives(watermark="2000")),
    ("a cell with no host", "an empty cell's watermark leaps", lambda r: bump(r["watermarks"][0], 1, -20)),
    ("a rescuer", "a rescuer declares a loss unasked", lambda r: r["states"].update(h3="lost")),
    ("a rescuer with too many away", "a rescuer does not hold off", gives(asked=[["h1", 5]])),
    ("a database of other cells", "a refused biller closes a window", gives(same=False)),
    ("adding a cell with events", "a cell is added too late", gives(rc=124)),
    ("a cell that is added and dropped", "a cell is dropped too soon", lambda r: r["rows"].pop()),
    ("a spoiled archive", "verify passes a flipped bit", gives(rc=0)),
    ("a database of version 99", "a newer database is rewritten", gives(same=False)),
    ("revoked and expired certificates", "a revoked reader goes on", gives(after=[0, 200, 0, 0])),
    ("a request for another role or name", "a request chooses its role", gives(issued=True)),
    ("a certificate of a replaced CA", "a replica trusts the old CA still", gives(answers=[0, 200, 0])),
    ("a revoked leader", "a revoked leader goes on", gives(s=200)),
    ("dropping a cell with a dead host", "a cell is dropped before its last events land", gives(dropped=True)),
    ("an old cursor", "an old cursor gives other events", gives(s=200, now={})),
    ("an old window", "a window changes with no mark", changes_a_window),
    ("recovering a cell that serves", "a serving cell is recovered", gives(rc=0)),
]
SCENARIOS = {"aside": "small-steps"}  # where that is not the lane's name


def plant(case: str, fault: str, change: Change) -> tuple[str, str, str, Callable[[Run], object]]:
    lane = next(lane for lane, rules in RULES.items() if case in rules)

    def spoil(f: Run) -> None:
        change(next(r["seen"] for c in f for r in c["ops"] if r.get("case") == case))

    return SCENARIOS.get(lane, lane), fault, f"probes: {RULES[lane][case][0]} is broken by {case}", spoil
