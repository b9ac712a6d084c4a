"""Sandboxes with one right bill, and that bill (P9). Nothing here knows the billing rules.

A writer records a *fact* whenever one starts, stops, changes size or uses a meter on its host, and only then sends
the event. Leases are always renewed in time, so what ran is what must be charged."""

from __future__ import annotations

import collections
import random
from collections.abc import Iterable, Iterator
from typing import Any

from blackbox.machine import Node
from blackbox.records import Record

Place = tuple[int, str]  # a cell and a host
Step = tuple[float, Place, str | None, Record | None, Record]  # see life()
Line = tuple[tuple[str, str], ...]  # a set of dimensions

# A tenant has one to three sandboxes, all of the kind that begins its name.
KINDS = {
    "still": "stays on one host",
    "handed": "moves to any host of any cell, and the old host reaps or hibernates it",
    "failover": "is adopted in its own cell, and the old host says nothing",
    "aborted": "is adopted by any host, and then taken back",
    "reused": "has three lives of one name on any hosts, some with no lease or no memory",
    "stray": "is adopted in another cell, and the old host says nothing",
    "twins": "is two sandboxes of one name, claimed in two cells at about the same time",
}
TRACKED = "tracked"  # the kind of the tenants of clients/tracker.py
BIRTHS, LONGEST = 16, 30  # a second, in the fleet; seconds
APART = 1.1  # within a second the rules cannot tell which host came last, so hosts take turns more slowly


def kind(tenant: str) -> str | None:
    return tenant.split("-")[0] if tenant.split("-")[0] in (*KINDS, TRACKED) else None


def life(rng: random.Random, sort: str, places: list[Place], longest: float = LONGEST - 15) -> Iterator[Step]:
    """Yields (seconds from birth, (cell, host), event type or None, size from then on or None if stopped, values)."""

    def new_size() -> Record:
        size = {"vcpu_milli": rng.choice([250, 1000, 2000, 16000]), "memory_mib": rng.choice([128, 512, 4096])}
        return {k: v for k, v in size.items() if k != left_out}

    def next_place() -> Place:
        return rng.choice(
            [
                p
                for p in places
                if p != place and {"failover": p[0] == place[0], "stray": p[0] != place[0]}.get(sort, True)
            ]
            or [place]
        )

    left_out = rng.choice(["", "", "memory_mib", "lease_ms"]) if sort == "reused" else ""
    place, size = rng.choice(places), new_size()
    lease = {} if left_out == "lease_ms" else {"lease_ms": rng.choice([3000, 5000, 12000])}
    t, took, end = 0.0, 0.0, rng.uniform(0, longest)
    yield t, place, "claim", size, size | lease
    while t < end:
        gap, x = rng.uniform(0.05, 2.5), rng.random()
        t += gap
        if x < 0.15:
            yield t, place, "hibernate", None, {}
            t = took = max(t + rng.uniform(0.05, 3), took + APART)
            old, place = place, next_place() if sort == "handed" else place
            yield t, place, "wake", size, {} if rng.random() < (0.5 if place == old else 0.3) else size | lease
        elif (
            x < 0.55
            and sort in ("handed", "failover", "stray", "aborted")
            and gap > APART
            and (new := next_place()) != place
        ):
            yield t, place, None, None, {}
            if sort == "handed":
                yield t + rng.choice([0, rng.uniform(0, 1)]), place, "reap", None, {}
            old, place, took, size = place, new, t, rng.choice([size, new_size()])
            yield t, place, "adopt", size, size | lease
            if sort == "aborted":
                t = took = t + rng.uniform(APART, 2.5)
                yield t, place, None, None, {}
                yield t + rng.uniform(0, 1), place, "reap", None, {}
                place = old
                yield t, place, "adopt", size, size | lease
        elif x > 0.85:
            size = new_size()
            yield t, place, "renew", size, size
        else:
            yield t, place, "renew", size, rng.choice([{}, {}, lease, size | lease])
    yield t + rng.uniform(0.001, 1), place, "reap", None, {}


def story(rng: random.Random, sort: str, places: list[Place]) -> list[Step]:
    def later(by: float, steps: Iterable[Step]) -> list[Step]:
        return [(t + by, place, verb, size, values) for t, place, verb, size, values in steps]

    if sort == "twins":
        return [
            s for cell in (0, 1) for s in later(rng.uniform(0, 3), life(rng, sort, [p for p in places if p[0] == cell]))
        ]
    if sort != "reused":
        return list(life(rng, sort, places))
    steps = list(life(rng, sort, places, 2))
    for _ in range(2):
        steps += later(
            steps[-1][0] + rng.choice([0.001, 0.3, 2]), life(rng, sort, rng.choice([places, [steps[-1][1]]]), 2)
        )
    return steps


def priced(rng: random.Random, told: Iterable[Step]) -> Iterator[tuple[Record, Record]]:
    """For each step of a story: the sizes and dimensions from then on, and the fields that its event gives.

    An event must give a set that has changed. It may repeat one that has not. A stop's dimensions are only its meter's."""

    def draw(field: str) -> Record:
        if field == "sizes":
            return {
                k: rng.choice(amounts)
                for k, amounts in (("gpu", [0, 1, 8]), ("disk_gib", [10, 100, 2**40]))
                if rng.random() < 0.6
            }
        return {
            k: rng.choice(texts)
            for k, texts in (("region", ["eu", "us", 'a,"b"\\é']), ("gpu_type", ["h100", "a10"]))
            if rng.random() < 0.6
        }

    terms = {}
    for _, _, verb, size, _ in told:
        given = {}
        if verb == "claim":
            terms = {field: draw(field) for field in ("sizes", "dimensions")}
            given = {field: v for field, v in terms.items() if v or rng.random() < 0.5}
        elif size:
            for field in "sizes", "dimensions":
                if (x := rng.random()) < 0.5:
                    given[field] = draw(field) if x < 0.25 else terms[field]
            terms = terms | given
        elif verb and rng.random() < 0.4:
            given = {"dimensions": draw("dimensions")}
        yield terms, given


def line(dimensions: Any) -> Line:
    return tuple(sorted((dimensions or {}).items()))


def steps(n: Node, here: Place) -> list[tuple[Record, Record | None]]:
    """One host's (fact, event with no time or None), in order of time. Every host works out the same lives from the seed."""
    rng, out = random.Random(f"{n.seed}/truth"), []
    for i in range(int((n.truth - LONGEST) * BIRTHS)):
        born = (i + rng.random()) / BIRTHS
        places = n.places(born, born + LONGEST)
        sort = rng.choice(list(KINDS)[: None if len(places) > len(n.fleet) else -2])
        names = {"tenant": f"{sort}-{i // 3}", "sandbox": f"sb-{i}"}
        told = story(rng, sort, places)
        sets = list(priced(random.Random(f"{n.seed}/lines/{i}"), told)) if n.lines else [({}, {})] * len(told)
        for j, (dt, place, verb, size, values) in enumerate(told):
            terms, given = sets[j]
            used = {"net_bytes": rng.randrange(1, 1000)} if verb and rng.random() < 0.4 else {}
            if place == here:
                t, event_id = int((n.origin + born + dt) * 1e6), verb and f"sb-{i}.{j}"
                fact: Record = {
                    "t": t,
                    **names,
                    "steps": len(told),
                    "size": size,
                    "used": used,
                    "id": event_id,
                    **terms,
                    "used_by": given.get("dimensions"),
                }
                out.append(
                    (fact, {"id": event_id, "type": verb, **names, "values": values | used, **given} if verb else None)
                )
    return sorted(out, key=lambda step: int(step[0]["t"]))


def usage(hosts: list[list[Record]], width: int) -> dict[str, dict[int, collections.Counter[str]]]:
    """Each host's facts, to {tenant: {window's start: Counter of running_us, vcpu_milli_us, memory_mib_us and each meter}}."""
    totals: dict[str, dict[int, collections.Counter[str]]] = collections.defaultdict(
        lambda: collections.defaultdict(collections.Counter)
    )
    for facts in hosts:
        before: dict[str, Record] = {}
        for fact in facts:
            windows, last = totals[fact["tenant"]], before.get(fact["sandbox"], {})
            t = last["t"] if last and last["size"] else fact["t"]
            while t < fact["t"]:
                start = t // width * width
                us = min(fact["t"], start + width) - t
                windows[start].update(
                    running_us=us, **{name + "_us": us * amount for name, amount in last["size"].items()}
                )
                t += us
            windows[fact["t"] // width * width].update(fact["used"])
            before[fact["sandbox"]] = fact
    return totals


def usage_by_line(hosts: list[list[Record]], width: int) -> dict[str, collections.Counter[tuple[int, Line, str]]]:
    """Each host's facts, to {tenant: Counter of (window's start, dimensions, amount's name)}."""
    totals: dict[str, collections.Counter[tuple[int, Line, str]]] = collections.defaultdict(collections.Counter)
    for facts in hosts:
        before: dict[str, Record] = {}
        for fact in facts:
            total, last = totals[fact["tenant"]], before.get(fact["sandbox"], {})
            t = last["t"] if last and last["size"] else fact["t"]
            while t < fact["t"]:
                start = t // width * width
                us = min(fact["t"], start + width) - t
                rates = (
                    {"running_us": 1}
                    | {k + "_us": v for k, v in last["size"].items()}
                    | {"sizes_us." + k: v for k, v in last.get("sizes", {}).items()}
                )
                total.update({(start, line(last.get("dimensions")), k): us * v for k, v in rates.items()})
                t += us
            total.update(
                {
                    (fact["t"] // width * width, line(fact.get("used_by")), "values." + k): v
                    for k, v in fact["used"].items()
                }
            )
            before[fact["sandbox"]] = fact
    return totals


def cleared_up_late(hosts: list[list[Record]]) -> set[str]:
    """The tenants with a sandbox that stopped on its new host before the old host had sent its reap."""
    stops, gaps = collections.defaultdict(list), []
    for facts in hosts:
        before: dict[str, Record] = {}
        for fact in facts:
            last = before.get(fact["sandbox"], {})
            if last and fact["id"] and not fact["size"]:
                stops[fact["sandbox"]].append(fact["t"]) if last["size"] else gaps.append((fact, last["t"]))
            before[fact["sandbox"]] = fact
    return {fact["tenant"] for fact, since in gaps if any(since < t < fact["t"] for t in stops[fact["sandbox"]])}
